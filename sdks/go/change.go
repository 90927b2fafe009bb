package inforce

import (
	"encoding/json"
	"maps"
	"time"
	"unicode/utf8"
)

// Change is one change that [Admin.Write] can make. All but a new store or model are idempotent.
type Change map[string]any

// Grant lets subject do action on resource.
func Grant(subject, action, resource string) Change {
	return Change{"op": "grant", "subject": exact(subject), "action": exact(action), "resource": exact(resource)}
}

// GrantUntil is [Grant], until expiresAt.
func GrantUntil(subject, action, resource string, expiresAt time.Time) Change {
	change := Grant(subject, action, resource)
	change["expires_at"] = expiresAt
	return change
}

// Revoke takes exactly that grant away.
func Revoke(subject, action, resource string) Change {
	return Change{"op": "revoke", "subject": exact(subject), "action": exact(action), "resource": exact(resource)}
}

// RevokeAll removes every grant and membership of subject.
func RevokeAll(subject string) Change {
	return Change{"op": "revoke_all", "subject": exact(subject)}
}

// Suspend locks subject and all its members out, whatever they hold.
func Suspend(subject string) Change {
	return Change{"op": "suspend", "subject": exact(subject)}
}

// Resume lifts a suspension.
func Resume(subject string) Change {
	return Change{"op": "resume", "subject": exact(subject)}
}

// Join makes subject a member of group.
func Join(subject, group string) Change {
	return Change{"op": "join", "subject": exact(subject), "group": exact(group)}
}

// Leave ends that membership.
func Leave(subject, group string) Change {
	return Change{"op": "leave", "subject": exact(subject), "group": exact(group)}
}

// DefineRole makes role stand for exactly these actions.
func DefineRole(role string, actions ...string) Change {
	return Change{"op": "define_role", "role": exact(role), "actions": exactly(actions)}
}

// SetParent puts resource under parent, so that grants on the parent reach it.
func SetParent(resource, parent string) Change {
	return Change{"op": "set_parent", "resource": exact(resource), "parent": exact(parent)}
}

// UnsetParent takes resource out from under parent.
func UnsetParent(resource, parent string) Change {
	return Change{"op": "unset_parent", "resource": exact(resource), "parent": exact(parent)}
}

// CreateStore makes a store, whose id is [Receipt.Created]. This must be the only change.
func CreateStore(name string) Change {
	return Change{"op": "create_store", "name": exact(name)}
}

// DeleteStore removes a store, with its models and tuples. This must be the only change.
func DeleteStore(store string) Change {
	return Change{"op": "delete_store", "store": exact(store)}
}

// WriteModel makes OpenFGA's JSON the newest model, whose id is [Receipt.Created]. This must be the only change.
func WriteModel(store string, definition json.RawMessage) Change {
	return Change{"op": "write_model", "store": exact(store), "definition": definition}
}

// RetireModel makes checks that pin this older model fail. This must be the only change.
func RetireModel(store, model string) Change {
	return Change{"op": "retire_model", "store": exact(store), "model": exact(model)}
}

// Supply has checks bring the tuples of a relation such as "chart#ward". This must be the only change.
func Supply(store, relation string) Change {
	return Change{"op": "supply", "store": exact(store), "relation": exact(relation)}
}

// Unsupply keeps them in the store again. This must be the only change.
func Unsupply(store, relation string) Change {
	return Change{"op": "unsupply", "store": exact(store), "relation": exact(relation)}
}

// WriteTuple gives user the relation on object.
func WriteTuple(store, user, relation, object string) Change {
	return tuple("write_tuple", store, user, relation, object)
}

// WriteTupleUntil is [WriteTuple], until expiresAt.
func WriteTupleUntil(store, user, relation, object string, expiresAt time.Time) Change {
	change := WriteTuple(store, user, relation, object)
	change["expires_at"] = expiresAt
	return change
}

// When is the same [WriteTuple], whose tuple counts only while condition holds.
func (c Change) When(condition Condition) Change {
	change := maps.Clone(c)
	change["condition"] = condition
	return change
}

// OldCondition says what a write may do to the condition of a tuple that exists already.
type OldCondition string

const (
	// KeepCondition refuses the write if its condition, context or expiry differs.
	KeepCondition OldCondition = "keep"
	// ReplaceCondition lets the write give another condition, but not none. This is the default.
	ReplaceCondition OldCondition = "replace"
	// RemoveCondition also lets the write leave the tuple with no condition.
	RemoveCondition OldCondition = "remove"
)

// WithOldCondition is the same [WriteTuple], with a rule for a tuple that exists already.
func (c Change) WithOldCondition(rule OldCondition) Change {
	change := maps.Clone(c)
	change["old_condition"] = rule
	return change
}

// DeleteTuple removes exactly that tuple.
func DeleteTuple(store, user, relation, object string) Change {
	return tuple("delete_tuple", store, user, relation, object)
}

func tuple(op, store, user, relation, object string) Change {
	return Change{"op": op, "store": exact(store), "user": exact(user), "relation": exact(relation), "object": exact(object)}
}

// exact is a string that is encoded as it is, or not at all. Left to itself, encoding/json turns bad
// UTF-8 into U+FFFD, which could be somebody else's name.
type exact string

func (text exact) MarshalText() ([]byte, error) {
	if !utf8.ValidString(string(text)) {
		return nil, errNotUTF8
	}
	return []byte(text), nil
}

func exactly(texts []string) []exact {
	all := make([]exact, len(texts))
	for i, text := range texts {
		all[i] = exact(text)
	}
	return all
}
