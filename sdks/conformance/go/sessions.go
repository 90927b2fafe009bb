package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"inforce"
)

var (
	holds    = map[string]*inforce.Hold{}
	sessions sync.Map
)

func hold(name, manner string, closeWithin time.Duration, question inforce.Question, row []string) string {
	handle, err := cache, error(nil)
	if len(row) > 0 && row[0] != "" {
		handle, err = cache.WithLinks(question.Resource, inforce.Links{row[0]: row[1:]})
	} else if len(row) > 0 {
		handle, err = cache.WithParents(question.Resource, row[1:]...)
	}
	if err != nil {
		return failure(err)
	}
	held, err := handle.Hold(context.Background(), question, inforce.HoldOptions{CloseWithin: closeWithin})
	if errors.Is(err, inforce.ErrDenied) {
		return "denied"
	} else if err != nil {
		return failure(err)
	}
	holds[name] = held
	context.AfterFunc(held.Context(), func() {
		var revoked *inforce.Error
		if !errors.As(context.Cause(held.Context()), &revoked) || revoked.Kind != inforce.ErrRevoked {
			return
		}
		sessions.Store(name, "told "+revoked.Reason)
		if manner == "closes" || manner == "leaves" {
			time.Sleep(50 * time.Millisecond)
			sessions.Store(name, "closed "+revoked.Reason)
			held.Release()
		}
	})
	return "held"
}

func session(name string) string {
	if state, isTold := sessions.Load(name); isTold {
		return state.(string)
	}
	return "open"
}
