package inforce

/*
#cgo LDFLAGS: -ldl -lm -lpthread
#cgo noescape check
#cgo nocallback check
#include "inforce.h"

static inforce_text text(_GoString_ string) {
	inforce_text text = {_GoStringPtr(string), _GoStringLen(string)};
	return text;
}

// Strings that are arguments need neither copying nor pinning.
static inforce_status check(const inforce_cache *cache, _GoString_ subject, _GoString_ action,
		_GoString_ resource, inforce_decision *decision, inforce_error *error) {
	inforce_question question = {text(subject), text(action), text(resource)};
	return inforce_check(cache, question, NULL, decision, error);
}
*/
import "C"

import (
	"context"
	"errors"
	"runtime"
	"time"
	"unsafe"
)

// A waiting check polls: workers cannot write to the cache, so they cannot ask to be woken.
const pollInterval = 2 * time.Millisecond

// Cache answers checks. It is safe for concurrent use, and the garbage collector frees it.
type Cache struct {
	handle *C.inforce_cache
}

// Question asks whether Subject may do Action on Resource.
type Question struct {
	Subject, Action, Resource string
}

// Decision is the answer to a check.
type Decision struct {
	Allowed bool
	// Position is that of the state that gave the answer.
	Position uint64
}

// Token names a write. A check that is given one reflects that write, or is refused. The empty
// token asks for nothing.
type Token string

// Open returns a handle on the cache that an agent keeps at path. Checks are refused until the
// agent runs, and follow it through restarts.
func Open(path string) *Cache {
	terminated := append([]byte(path), 0)
	cache := &Cache{C.inforce_open((*C.char)(unsafe.Pointer(&terminated[0])))}
	runtime.AddCleanup(cache, func(handle *C.inforce_cache) { C.inforce_close(handle) }, cache.handle)
	return cache
}

// Check says whether subject may do action on resource.
func (c *Cache) Check(subject, action, resource string) (Decision, error) {
	var decision C.inforce_decision
	var failure C.inforce_error
	status := C.check(c.handle, subject, action, resource, &decision, &failure)
	runtime.KeepAlive(c)
	if status != C.INFORCE_OK {
		return Decision{}, checkError(status, failure)
	}
	return Decision{bool(decision.allowed), uint64(decision.position)}, nil
}

// CheckMany answers all the questions at one position, no older than atLeast.
func (c *Cache) CheckMany(atLeast Token, questions ...Question) ([]Decision, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	asked := make([]C.inforce_question, len(questions))
	for i, q := range questions {
		asked[i].subject = pin(&pinner, q.Subject)
		asked[i].action = pin(&pinner, q.Action)
		asked[i].resource = pin(&pinner, q.Resource)
	}
	demand := C.inforce_demand{at_least: pin(&pinner, string(atLeast))}
	allowed := make([]C.bool, len(questions))
	var position C.uint64_t
	var failure C.inforce_error
	status := C.inforce_check_many(c.handle, unsafe.SliceData(asked), C.size_t(len(asked)), &demand,
		unsafe.SliceData(allowed), &position, &failure)
	runtime.KeepAlive(c)
	if status != C.INFORCE_OK {
		return nil, checkError(status, failure)
	}
	decisions := make([]Decision, len(questions))
	for i := range decisions {
		decisions[i] = Decision{bool(allowed[i]), uint64(position)}
	}
	return decisions, nil
}

// CheckWaiting answers one question no older than atLeast. Rather than refuse it keeps trying, and
// returns the last refusal once ctx is done.
func (c *Cache) CheckWaiting(ctx context.Context, atLeast Token, question Question) (Decision, error) {
	decisions, err := c.CheckManyWaiting(ctx, atLeast, question)
	if err != nil {
		return Decision{}, err
	}
	return decisions[0], nil
}

// CheckManyWaiting is [Cache.CheckMany], waiting as [Cache.CheckWaiting] does.
func (c *Cache) CheckManyWaiting(ctx context.Context, atLeast Token, questions ...Question) ([]Decision, error) {
	for {
		decisions, err := c.CheckMany(atLeast, questions...)
		if !errors.Is(err, ErrNotCurrent) || !sleep(ctx, pollInterval) {
			return decisions, err
		}
	}
}

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}

func pin(pinner *runtime.Pinner, text string) C.inforce_text {
	if text == "" {
		return C.inforce_text{}
	}
	bytes := unsafe.StringData(text)
	pinner.Pin(bytes)
	return C.inforce_text{bytes: (*C.char)(unsafe.Pointer(bytes)), length: C.size_t(len(text))}
}

func checkError(status C.inforce_status, failure C.inforce_error) error {
	kind := ErrInternal
	switch status {
	case C.INFORCE_NOT_CURRENT:
		kind = ErrNotCurrent
	case C.INFORCE_BAD_ARGUMENT:
		kind = ErrBadArgument
	}
	reason, message := C.GoString(&failure.reason[0]), C.GoString(&failure.message[0])
	return &Error{Kind: kind, Reason: reason, Message: message}
}
