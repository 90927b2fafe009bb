package inforce

import (
	"errors"
	"time"
	"unicode/utf8"
)

// Change is one change that [Admin.Write] can make. Every change is idempotent.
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
	names := make([]exact, len(actions))
	for i, action := range actions {
		names[i] = exact(action)
	}
	return Change{"op": "define_role", "role": exact(role), "actions": names}
}

// SetParent puts resource under parent, so that grants on the parent reach it.
func SetParent(resource, parent string) Change {
	return Change{"op": "set_parent", "resource": exact(resource), "parent": exact(parent)}
}

// UnsetParent takes resource out from under parent.
func UnsetParent(resource, parent string) Change {
	return Change{"op": "unset_parent", "resource": exact(resource), "parent": exact(parent)}
}

// exact is a string that is encoded as it is, or not at all. Left to itself, encoding/json turns bad
// UTF-8 into U+FFFD, which could be somebody else's name.
type exact string

func (text exact) MarshalText() ([]byte, error) {
	if !utf8.ValidString(string(text)) {
		return nil, errors.New("a string is not UTF-8")
	}
	return []byte(text), nil
}
