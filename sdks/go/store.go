package inforce

// #include "inforce.h"
import "C"

import "runtime"

// StoreOptions say how a store answers. Zero stands for each one's default.
type StoreOptions struct {
	// Model is the id of the model that answers: the newest.
	Model string
	// Context has values for the parameters of conditions.
	Context map[string]any
	// ContextualTuples count for this handle alone.
	ContextualTuples []Tuple
}

// Tuple gives User the Relation on Object, while its Condition holds if it has one.
type Tuple struct {
	User, Relation, Object string
	Condition              *Condition
}

// Condition names one of a model's conditions, and has values for some of its parameters.
type Condition struct {
	Name    string         `json:"name"`
	Context map[string]any `json:"context,omitempty"`
}

// MarshalJSON spells the tuple as the HTTP API does, and fails on a name that is not UTF-8.
func (t Tuple) MarshalJSON() ([]byte, error) {
	return marshal(map[string]any{
		"user": exact(t.User), "relation": exact(t.Relation), "object": exact(t.Object), "condition": t.Condition,
	})
}

// Store returns a handle on the same cache, whose questions are a user, a relation and an object in
// store, which is a name or an id. Its newest model answers. Each check looks the store up, and
// fails with [ErrUnanswerable] if it is not there.
func (c *Cache) Store(store string) *Cache {
	handle, _ := c.StoreWith(store, StoreOptions{}) // Only an option can be refused.
	return handle
}

// StoreWith is [Cache.Store] with options.
func (c *Cache) StoreWith(store string, options StoreOptions) (*Cache, error) {
	given, err := encode(struct {
		Context map[string]any `json:"context,omitempty"`
		Tuples  []Tuple        `json:"contextual_tuples,omitempty"`
	}{options.Context, options.ContextualTuples})
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(c)
	var pinner runtime.Pinner
	defer pinner.Unpin()
	scope := C.inforce_scope{
		store: pin(&pinner, store),
		model: pin(&pinner, options.Model),
		given: pin(&pinner, given),
	}
	var failure C.inforce_error
	if handle := C.inforce_store(c.handle, scope, &failure); handle != nil {
		return own(handle, c.keeper, storeScope(store, options.Model, given)), nil
	}
	return nil, failed(C.INFORCE_BAD_ARGUMENT, failure)
}

// Links say which users an object has in some relations, as in {"ward": {"ward:4"}}. An empty list
// says that it has none. A key such as "patient:9#ward" speaks of another object.
type Links map[string][]string

// WithLinks returns the same store's handle, which also knows what the row of object says.
// It is an error to give other users for a link that this handle has.
func (c *Cache) WithLinks(object string, links Links) (*Cache, error) {
	spelled := make(map[string][]exact, len(links))
	for relation, users := range links {
		if _, err := encode(exact(relation)); err != nil {
			return nil, err
		}
		spelled[relation] = exactly(users)
	}
	return c.about(object, map[string]any{"links": spelled}, c.scope.withLinks(object, links))
}

// WithParents returns a handle for grants, which answers only about resource. That has these
// parents, besides any stored ones.
func (c *Cache) WithParents(resource string, parents ...string) (*Cache, error) {
	row := map[string]any{"parents": exactly(parents)}
	return c.about(resource, row, scope{fields: row})
}

func (c *Cache) about(resource string, row any, scope scope) (*Cache, error) {
	text, err := encode(row)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(c)
	var pinner runtime.Pinner
	defer pinner.Unpin()
	var failure C.inforce_error
	if handle := C.inforce_about(c.handle, pin(&pinner, resource), pin(&pinner, text), &failure); handle != nil {
		return own(handle, c.keeper, scope), nil
	}
	return nil, failed(C.INFORCE_BAD_ARGUMENT, failure)
}

func encode(value any) (string, error) {
	text, err := marshal(value)
	if err != nil {
		return "", &Error{Kind: ErrBadArgument, Reason: "bad_setting", Message: err.Error()}
	}
	return string(text), nil
}
