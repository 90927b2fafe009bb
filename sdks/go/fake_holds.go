//go:build cgo

package inforce

import (
	"errors"
	"sync"
	"time"
)

// fakeKeeper has a fake's holds, which are all checked again after each change.
type fakeKeeper struct {
	lock     sync.Mutex
	standing map[*Hold]struct{}
	// closing has a channel for each revoked hold, which is closed when that is released.
	closing map[*Hold]chan struct{}
}

func newFakeKeeper() *fakeKeeper {
	return &fakeKeeper{standing: map[*Hold]struct{}{}, closing: map[*Hold]chan struct{}{}}
}

func (k *fakeKeeper) keep(hold *Hold, _ map[string]any) error {
	k.lock.Lock()
	defer k.lock.Unlock()
	err := hold.check()
	if err == nil {
		k.standing[hold] = struct{}{}
	}
	return err
}

func (k *fakeKeeper) end(hold *Hold) {
	k.lock.Lock()
	defer k.lock.Unlock()
	if released := k.closing[hold]; released != nil {
		close(released)
	}
	delete(k.standing, hold)
	delete(k.closing, hold)
}

// settle revokes the holds that no longer stand, and waits for their sessions.
func (k *fakeKeeper) settle() (tally Holds) {
	inTime := make(chan bool)
	for range k.sift(inTime) {
		if <-inTime {
			tally.Closed++
		} else {
			tally.Unconfirmed++
		}
	}
	return tally
}

func (k *fakeKeeper) sift(inTime chan<- bool) (revoked int) {
	k.lock.Lock()
	defer k.lock.Unlock()
	for hold := range k.standing {
		switch err := hold.check(); {
		case err == nil:
			continue
		case errors.Is(err, ErrDenied):
			hold.revoke("denied")
		case errors.Is(err, ErrNotCurrent):
			hold.revoke("not_current")
		default:
			hold.revoke("unanswerable")
		}
		revoked++
		released := make(chan struct{})
		delete(k.standing, hold)
		k.closing[hold] = released
		go func() {
			select {
			case <-released:
				inTime <- true
			case <-time.After(hold.closeWithin):
				inTime <- false
			}
		}()
	}
	return revoked
}
