//go:build !cgo

package inforce

// Go turns cgo off by itself when it cross-compiles or finds no C compiler. This makes it say why.
const _ int = "inforce needs cgo: CGO_ENABLED=1 and a C compiler"
