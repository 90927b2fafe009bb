package inforce

/*
#include <stdlib.h>
#include "inforce.h"
*/
import "C"

import (
	"context"
	"encoding/json"
	"runtime"
	"time"
	"unsafe"
)

// Fake is an empty cluster in memory, with the real evaluator, for unit tests. It needs no agent,
// is safe for concurrent use, and the garbage collector frees it.
type Fake struct {
	// Cache is for the code under test.
	Cache *Cache
	// Admin is for the code under test, and for any change but a plain grant or revocation.
	Admin *Admin
	*nativeFake
}

// nativeFake is what the collector watches, so that a copy of a [Fake] keeps the handle open too.
type nativeFake struct {
	handle *C.inforce_fake
	keeper *fakeKeeper
}

// NewFake makes a fake. It panics if there is no memory for one.
func NewFake() *Fake {
	handle := C.inforce_fake_new()
	if handle == nil {
		panic("inforce: no memory for a fake")
	}
	keeper := newFakeKeeper()
	fake := &Fake{Cache: own(C.inforce_fake_cache(handle), keeper, scope{}), nativeFake: &nativeFake{handle, keeper}}
	fake.Admin = &Admin{deliver: fake.deliver}
	runtime.AddCleanup(fake.nativeFake, func(handle *C.inforce_fake) { C.inforce_fake_free(handle) }, handle)
	return fake
}

// Grant writes one grant.
func (f *Fake) Grant(subject, action, resource string) (Receipt, error) {
	return f.Admin.Write(context.Background(), Request{Changes: []Change{Grant(subject, action, resource)}})
}

// Revoke writes one revocation.
func (f *Fake) Revoke(subject, action, resource string) (Receipt, error) {
	return f.Admin.Write(context.Background(), Request{Changes: []Change{Revoke(subject, action, resource)}})
}

// Refuse makes every check fail with [ErrNotCurrent], for a reason such as "no_majority". Writes go on.
func (f *Fake) Refuse(reason string) error {
	defer runtime.KeepAlive(f)
	code := C.CString(reason)
	defer C.free(unsafe.Pointer(code))
	var failure C.inforce_error
	if status := C.inforce_fake_refuse(f.handle, code, &failure); status != C.INFORCE_OK {
		return failed(status, failure)
	}
	f.keeper.settle()
	return nil
}

// Recover lets checks answer again.
func (f *Fake) Recover() {
	defer runtime.KeepAlive(f)
	C.inforce_fake_recover(f.handle)
}

// Advance puts the fake's clock ahead, so that grants expire.
func (f *Fake) Advance(by time.Duration) error {
	defer runtime.KeepAlive(f)
	var failure C.inforce_error
	if status := C.inforce_fake_advance(f.handle, C.int64_t(by.Milliseconds()), &failure); status != C.INFORCE_OK {
		return failed(status, failure)
	}
	f.keeper.settle()
	return nil
}

func (f *Fake) deliver(_ context.Context, write write) (receipt Receipt, _ *Error) {
	if write.commit != nil {
		return Receipt{}, &Error{Kind: ErrNotApplied, Reason: "not_found", Message: "a fake follows no database"}
	}
	defer runtime.KeepAlive(f)
	var pinner runtime.Pinner
	defer pinner.Unpin()
	var findings C.inforce_findings
	var failure C.inforce_error
	if status := C.inforce_fake_write(f.handle, pin(&pinner, string(write.body)), nil, &findings, &failure); status != C.INFORCE_OK {
		return Receipt{}, failed(status, failure)
	}
	defer C.inforce_free_findings(&findings)
	if err := json.Unmarshal([]byte(C.GoString(findings.json)), &receipt); err != nil {
		return Receipt{}, noReply(err)
	}
	holds := f.keeper.settle()
	if !receipt.DryRun {
		receipt.Holds = &holds
	}
	if holds.Unconfirmed > 0 && receipt.Verdict == Verified {
		receipt.Verdict = Unverified
	}
	return receipt, nil
}
