//go:build cgo

package inforce

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"strings"
	"time"
)

// HoldOptions are a hold's settings. Zero stands for each one's default.
type HoldOptions struct {
	// AtLeast names a write that the first answer must reflect.
	AtLeast Token
	// CloseWithin is how long a revoking write waits for [Hold.Release]: 250 ms, and at most 1 s.
	CloseWithin time.Duration
}

// Hold is a permission that is held for as long as a session lasts.
type Hold struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	keeper      keeper
	check       func() error
	closeWithin time.Duration
	// tag and id are the hold's names at an agent, whose lock guards them.
	tag uint64
	id  string
}

// keeper is an agent or a fake, which watches holds and revokes them.
type keeper interface {
	keep(hold *Hold, request map[string]any) error
	// end notes that the session is over. It never blocks, and may be repeated.
	end(hold *Hold)
}

// Hold holds a permission for a session, or fails with [ErrDenied], or as [Cache.Check] does.
// Run the session under [Hold.Context], and call [Hold.Release] once it has ended:
//
//	hold, err := cache.Hold(ctx, question, inforce.HoldOptions{})
//	if err != nil {
//		return err
//	}
//	defer hold.Release()
//	return stream(hold.Context(), connection)
func (c *Cache) Hold(ctx context.Context, question Question, options HoldOptions) (*Hold, error) {
	closeWithin := cmp.Or(options.CloseWithin, 250*time.Millisecond)
	if closeWithin < 0 || closeWithin > time.Second {
		return nil, &Error{Kind: ErrBadArgument, Reason: "bad_setting", Message: "CloseWithin must be from 0 to 1 s"}
	}
	if c.keeper == nil {
		return nil, &Error{Kind: ErrBadArgument, Reason: "bad_setting", Message: "a hold needs the path of a local cache"}
	}
	hold := &Hold{keeper: c.keeper, closeWithin: closeWithin}
	hold.check = func() error {
		decision, err := first(c.CheckMany(options.AtLeast, question))
		if err == nil && !decision.Allowed {
			return denied()
		}
		return err
	}
	// The local check comes first, so that a hold fails exactly as a check does.
	if err := hold.check(); err != nil {
		return nil, err
	}
	request := c.scope.request(question)
	request["close_within_ms"] = closeWithin.Milliseconds()
	if options.AtLeast != "" {
		request["at_least"] = options.AtLeast
	}
	hold.ctx, hold.cancel = context.WithCancelCause(ctx)
	err := c.keeper.keep(hold, request)
	// A revocation can overtake the keeper's reply.
	if revoked, _ := context.Cause(hold.ctx).(*Error); err == nil && revoked != nil {
		err = &Error{Kind: ErrNotCurrent, Reason: revoked.Reason, Message: "the hold was revoked as it was taken"}
		if revoked.Reason == "denied" {
			err = denied()
		}
	}
	if err != nil {
		hold.Release()
		return nil, err
	}
	return hold, nil
}

// Context is done once the hold is revoked or released, or the context that it was taken under is
// done. After a revocation, [context.Cause] gives an [Error] of the kind [ErrRevoked], with the reason.
func (h *Hold) Context() context.Context { return h.ctx }

// Release says that the session has ended, which is what a revoking write waits for. It must be
// called however the session ends, and may be called again.
func (h *Hold) Release() {
	h.cancel(nil)
	h.keeper.end(h)
}

func (h *Hold) revoke(reason string) {
	h.cancel(&Error{Kind: ErrRevoked, Reason: reason, Message: reason})
}

func denied() error {
	return &Error{Kind: ErrDenied, Reason: "denied", Message: "there is no such permission to hold"}
}

// scope is what a handle adds to each question, as an agent is told it. It never changes.
type scope struct {
	fields map[string]any
	links  Links
}

func (s scope) request(question Question) map[string]any {
	request := map[string]any{"subject": question.Subject, "action": question.Action, "resource": question.Resource}
	maps.Copy(request, s.fields)
	if len(s.links) > 0 {
		request["links"] = s.links
	}
	return request
}

// storeScope takes the JSON of a context and contextual tuples, which the caller cannot change later.
func storeScope(store, model, given string) scope {
	fields := map[string]any{"store": store}
	if model != "" {
		fields["model"] = model
	}
	var parts map[string]json.RawMessage
	_ = json.Unmarshal([]byte(given), &parts) // It was encoded from a struct.
	for name, part := range parts {
		fields[name] = part
	}
	return scope{fields: fields}
}

func (s scope) withLinks(object string, links Links) scope {
	all := Links{}
	maps.Copy(all, s.links)
	for relation, users := range links {
		if !strings.Contains(relation, "#") {
			relation = object + "#" + relation
		}
		all[relation] = append(append([]string{}, all[relation]...), users...)
	}
	return scope{s.fields, all}
}
