package inforce

import "errors"

// The SDK's errors, for [errors.Is]. No error of a check is a denial.
var (
	// ErrNotCurrent means that the cache cannot prove that it is current. Try again, here or on
	// another server.
	ErrNotCurrent = errors.New("inforce: not current")
	// ErrBadArgument means that a name, a token or a setting is malformed.
	ErrBadArgument = errors.New("inforce: bad argument")
	// ErrUnanswerable means that the store has no answer: it or its model is gone, say.
	ErrUnanswerable = errors.New("inforce: unanswerable")
	// ErrDenied means that the permission that was to be held is denied.
	ErrDenied = errors.New("inforce: denied")
	// ErrRevoked is why a hold's context is done, once the permission is taken away.
	ErrRevoked = errors.New("inforce: revoked")
	// ErrInternal means a bug in this library.
	ErrInternal = errors.New("inforce: internal error")
	// ErrNotApplied means that a write changed nothing, and never will.
	ErrNotApplied = errors.New("inforce: not applied")
	// ErrUnknown means that a write may have been applied, or may yet be. Send it again under the
	// same ID.
	ErrUnknown = errors.New("inforce: outcome unknown")
)

// Error is the type of every error from this package.
type Error struct {
	// Kind is one of the Err variables.
	Kind error
	// Reason is a stable error code, such as "no_majority".
	Reason  string
	Message string
	// ID is the write's idempotency key.
	ID string
}

func (e *Error) Error() string { return e.Kind.Error() + ": " + e.Message }

func (e *Error) Unwrap() error { return e.Kind }
