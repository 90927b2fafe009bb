// Package inforce makes permission checks that are current, or refuse.
//
//	cache := inforce.Open("/dev/shm/inforce/cache")
//	decision, err := cache.Check("ana", "read", "ward/4")
//	if errors.Is(err, inforce.ErrNotCurrent) {
//		// Try again, here or on another server.
//	}
//
// It needs cgo. Run "go generate" here first, which builds the reader that it is a thin layer over,
// for this machine's system and processor. [Fake] is for unit tests.
package inforce

// As a .syso file the library is linked, and a change to it is noticed, with no flags at all. Its
// name is its build constraint.
//
//go:generate cargo build --quiet --release --package inforce-c --target-dir ../../target
//go:generate cp ../../target/release/libinforce_c.a inforce_${GOOS}_${GOARCH}.syso
//go:generate cp ../c/include/inforce.h inforce.h
