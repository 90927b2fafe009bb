package inforce

/*
#cgo linux LDFLAGS: -ldl -lm -lpthread
#cgo darwin LDFLAGS: -framework Security -framework CoreFoundation
#cgo windows LDFLAGS: -ladvapi32 -lbcrypt -lcrypt32 -ldbghelp -lntdll -luserenv -lws2_32
#cgo noescape check
#cgo nocallback check
#include "inforce.h"

static inforce_text text(_GoString_ string) {
	inforce_text text = {_GoStringPtr(string), _GoStringLen(string)};
	return text;
}

// Strings that are arguments need neither copying nor pinning.
static inforce_status check(const inforce_cache *cache, _GoString_ subject, _GoString_ action,
		_GoString_ resource, inforce_began *began, inforce_decision *decision, inforce_error *error) {
	inforce_question question = {text(subject), text(action), text(resource)};
	inforce_demand demand = {.wait_ms = INFORCE_NON_BLOCKING};
	return inforce_attempt(cache, &question, 1, &demand, began, &decision->allowed, &decision->position, error);
}
*/
import "C"

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"
)

// How often a check that waits on a context looks again.
const pollInterval = 2 * time.Millisecond

// As wait_ms, waits only for a lease that has just lapsed.
const grace = 0

// A call that blocks in C holds a thread, and Go ends a program that has too many. Waits for a
// renewal all end together, so queueing for a place here makes none of them longer.
var blocking = make(chan struct{}, 128)

// roundTrip is closed when the one goroutine that waits in C for a round trip has returned.
var roundTrip atomic.Pointer[chan struct{}]

// Cache answers checks. It is safe for concurrent use, and the garbage collector frees it.
type Cache struct {
	*nativeCache
}

// nativeCache is what the collector watches, so that a copy of a [Cache] keeps the handle open too.
type nativeCache struct {
	handle *C.inforce_cache
	keeper keeper
	scope  scope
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

// Options are a handle's settings. Zero stands for each one's default.
type Options struct {
	// Grace is how long after a lapse checks wait for the renewal: 1 s, or never if negative.
	Grace time.Duration
	// Fallback lists agents to ask at once when the cache refuses: https, except on loopback.
	Fallback []string
	// Token is their bearer token, and CAFile holds authorities to trust instead of the system's.
	Token, CAFile string
	// Timeout is the longest that one of them may take: 250 ms.
	Timeout time.Duration
	// DecisionLog is the directory in which to record every check: $INFORCE_DECISION_LOG. See [Flush].
	DecisionLog string
}

// Open returns a handle on the cache that an agent keeps at path. Checks are refused until the
// agent runs, and follow it through restarts.
func Open(path string) *Cache {
	terminated := append([]byte(path), 0)
	return own(C.inforce_open((*C.char)(unsafe.Pointer(&terminated[0]))), agentOf(path), scope{})
}

// OpenWith is [Open] with settings. With an empty path, every check goes to the fallback agents.
func OpenWith(path string, options Options) (*Cache, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	settings := C.inforce_options{
		path:           pin(&pinner, path),
		grace_ms:       milliseconds(options.Grace),
		fallback_count: C.size_t(len(options.Fallback)),
		token:          pin(&pinner, options.Token),
		ca_file:        pin(&pinner, options.CAFile),
		timeout_ms:     milliseconds(max(options.Timeout, 0)),
		decision_log:   pin(&pinner, options.DecisionLog),
	}
	urls := make([]C.inforce_text, len(options.Fallback)+1)
	for i, url := range options.Fallback {
		urls[i] = pin(&pinner, url)
	}
	settings.fallback = &urls[0]
	pinner.Pin(settings.fallback)
	var failure C.inforce_error
	if handle := C.inforce_open_with(&settings, &failure); handle != nil {
		return own(handle, agentOf(path), scope{}), nil
	}
	return nil, failed(C.INFORCE_BAD_ARGUMENT, failure)
}

// ForRequest returns the same handle for one request. Call it when the request arrives. It never blocks.
//
// Where no clock is trusted, it begins one round trip for all the checks and plans of the new handle,
// and of those made from it. They reflect every write that was acknowledged before this call. After
// 1 s, each makes its own again.
func (c *Cache) ForRequest() *Cache {
	defer runtime.KeepAlive(c)
	return own(C.inforce_for_request(c.handle), c.keeper, c.scope)
}

type contextKey struct{}

// NewContext returns a context that carries a request's cache, as from [Cache.ForRequest].
func NewContext(ctx context.Context, cache *Cache) context.Context {
	return context.WithValue(ctx, contextKey{}, cache)
}

// FromContext returns the cache that [NewContext] has put into ctx, if any.
func FromContext(ctx context.Context) (*Cache, bool) {
	cache, ok := ctx.Value(contextKey{}).(*Cache)
	return cache, ok
}

// Flush writes out every handle's decision log. Go runs no hook when a program ends, so call it
// then, or the last 100 ms of checks go unrecorded.
func Flush() {
	C.inforce_flush()
}

func own(handle *C.inforce_cache, keeper keeper, scope scope) *Cache {
	native := &nativeCache{handle, keeper, scope}
	runtime.AddCleanup(native, func(handle *C.inforce_cache) { C.inforce_close(handle) }, handle)
	return &Cache{native}
}

func milliseconds(length time.Duration) C.uint32_t {
	if length < 0 {
		return C.INFORCE_NO_WAIT
	}
	return C.uint32_t(min(length+time.Millisecond-1, 24*time.Hour).Milliseconds())
}

// Check says whether subject may do action on resource. If the cache refuses, Check asks the
// fallback agents, and then waits for a lease that has only just lapsed.
// Where no clock is trusted, every check makes a round trip: see [Cache.ForRequest].
func (c *Cache) Check(subject, action, resource string) (Decision, error) {
	var began C.inforce_began
	var decision C.inforce_decision
	var failure C.inforce_error
	status := C.check(c.handle, subject, action, resource, &began, &decision, &failure)
	runtime.KeepAlive(c)
	if status != C.INFORCE_OK {
		noted := began // Only this copy escapes to the heap.
		return first(c.ask("", []Question{{subject, action, resource}}, grace, &noted))
	}
	return Decision{bool(decision.allowed), uint64(decision.position)}, nil
}

// CheckMany answers all the questions at one position, no older than atLeast.
func (c *Cache) CheckMany(atLeast Token, questions ...Question) ([]Decision, error) {
	return c.ask(atLeast, questions, grace, new(C.inforce_began))
}

func (c *Cache) ask(atLeast Token, questions []Question, wait C.uint32_t, began *C.inforce_began) ([]Decision, error) {
	return persist(c, wait, began, func(wait C.uint32_t) ([]Decision, error) {
		return c.call(atLeast, questions, wait, began)
	})
}

// persist makes the attempts of one call, and blocks a thread in C only after a refusal.
func persist[T any](c *Cache, wait C.uint32_t, began *C.inforce_began, attempt func(C.uint32_t) (T, error)) (T, error) {
	answer, err := attempt(C.INFORCE_NON_BLOCKING)
	for err != nil && err.(*Error).Reason == "unconfirmed" {
		c.awaitRoundTrip(began)
		answer, err = attempt(C.INFORCE_NON_BLOCKING)
	}
	if !errors.Is(err, ErrNotCurrent) {
		return answer, err
	}
	blocking <- struct{}{}
	defer func() { <-blocking }()
	return attempt(wait)
}

// awaitRoundTrip holds one thread, however many goroutines call it.
func (c *Cache) awaitRoundTrip(began *C.inforce_began) {
	if ended := roundTrip.Load(); ended != nil {
		<-*ended
	} else if ended := make(chan struct{}); roundTrip.CompareAndSwap(nil, &ended) {
		C.inforce_await_round_trip(c.handle, began)
		runtime.KeepAlive(c)
		roundTrip.Store(nil)
		close(ended)
	}
}

func (c *Cache) call(atLeast Token, questions []Question, wait C.uint32_t, began *C.inforce_began) ([]Decision, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	asked := make([]C.inforce_question, len(questions))
	for i, q := range questions {
		asked[i].subject = pin(&pinner, q.Subject)
		asked[i].action = pin(&pinner, q.Action)
		asked[i].resource = pin(&pinner, q.Resource)
	}
	demand := C.inforce_demand{at_least: pin(&pinner, string(atLeast)), wait_ms: wait}
	allowed := make([]C.bool, len(questions))
	var position C.uint64_t
	var failure C.inforce_error
	status := C.inforce_attempt(c.handle, unsafe.SliceData(asked), C.size_t(len(asked)), &demand, began,
		unsafe.SliceData(allowed), &position, &failure)
	runtime.KeepAlive(c)
	if status != C.INFORCE_OK {
		return nil, failed(status, failure)
	}
	decisions := make([]Decision, len(questions))
	for i := range decisions {
		decisions[i] = Decision{bool(allowed[i]), uint64(position)}
	}
	return decisions, nil
}

// CheckWaiting answers one question no older than atLeast. Rather than refuse it keeps trying, and
// returns the last refusal once ctx is done. With a ctx that is done already, it does not wait.
// A round trip is part of the check, so ctx does not end one.
func (c *Cache) CheckWaiting(ctx context.Context, atLeast Token, question Question) (Decision, error) {
	return first(c.CheckManyWaiting(ctx, atLeast, question))
}

func first(decisions []Decision, err error) (Decision, error) {
	if err != nil {
		return Decision{}, err
	}
	return decisions[0], nil
}

// CheckManyWaiting is [Cache.CheckMany], waiting as [Cache.CheckWaiting] does.
func (c *Cache) CheckManyWaiting(ctx context.Context, atLeast Token, questions ...Question) ([]Decision, error) {
	return poll(ctx, func(wait C.uint32_t, began *C.inforce_began) ([]Decision, error) {
		return c.ask(atLeast, questions, wait, began)
	})
}

// poll asks again after each refusal, and a last time once ctx is done.
func poll[T any](ctx context.Context, ask func(C.uint32_t, *C.inforce_began) (T, error)) (T, error) {
	began := new(C.inforce_began)
	for again := ctx.Err() == nil; again; again = sleep(ctx, pollInterval) {
		answer, err := ask(C.INFORCE_POLLING, began)
		if !errors.Is(err, ErrNotCurrent) {
			return answer, err
		}
	}
	return ask(C.INFORCE_NO_WAIT, began)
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

func failed(status C.inforce_status, failure C.inforce_error) *Error {
	kind := ErrInternal
	switch status {
	case C.INFORCE_NOT_CURRENT:
		kind = ErrNotCurrent
	case C.INFORCE_BAD_ARGUMENT:
		kind = ErrBadArgument
	case C.INFORCE_UNANSWERABLE:
		kind = ErrUnanswerable
	case C.INFORCE_NOT_APPLIED:
		kind = ErrNotApplied
	case C.INFORCE_UNKNOWN:
		kind = ErrUnknown
	}
	reason, message := C.GoString(&failure.reason[0]), C.GoString(&failure.message[0])
	return &Error{Kind: kind, Reason: reason, Message: message}
}
