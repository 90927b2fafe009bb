# Packages, and tests that install nothing

**Decision.** The program ships as one binary that links glibc statically, in a Debian package, an archive and a container image. The tests unpack the
tools that they need, and install nothing on the machine.

**Status: stands.**

## The problem

A new user found nothing to install: each server and each application's build needed Rust and a clone. The Dockerfile had never been built, and
the units had never met systemd. And `cargo xtask test` ran `apt-get install` unasked, which enabled nginx and upgraded OpenSSL.

All figures here were measured, on 32 cores that other builds kept at a load of 35 to 160. So the times are upper bounds.

## A static binary

| option | outcome |
| --- | --- |
| musl | Not tried. We could not download the target, and Debian 12 packages Rust's standard library for no musl target. |
| dynamic, with glibc copied into the image | The image works, but the archive then needs a glibc as new as the builder's. |
| **glibc with `+crt-static`** | 42 MB with symbols, 16 MB packed. The allocator is mimalloc either way, and `memcpy` is glibc's. We did not benchmark it apart. |

A static glibc still loads the host's modules for names, if `nsswitch.conf` lists any, and those belong to another glibc. Since 2.34, `files` and `dns` are built in.
[A constructor](../deploy/packages/resolver.c) pins the lookup to those two. Without it, a host that lists a module which cannot be loaded gave "error resolving DNS: Device or resource busy";
the rehearsal has that case. The constructor is C, and only this build links it, so the product gains no `unsafe`.

## The other packages

`dpkg-deb`, `umoci`, `maturin`, `npm pack` and Maven each do their own part, and none needs a daemon. The wheel's tag is what maturin finds in the library: `manylinux_2_34`.

`cargo-sbom` lists every crate that any platform or feature of the workspace could need: 230 for Go's library, with `axum` and Windows among them.
A bill like that raises false alarms, so we keep only what `cargo tree` shows for that build: 57.

## Under systemd and runc

We had assumed that neither could run where we test. Both do: `mmdebstrap` makes a Debian in about 40 s, and runc boots it in under 1 s.
So the rehearsal no longer imitates systemd by reading `ExecStart`. **The units needed no change**; the trace that [we once made by hand](operating.md) was right about the sandbox.
Our test machine lacks `CAP_SYS_RESOURCE`, so the units' raised limits remain untested.

An image without a shell did break something: both Kubernetes manifests had an init container that ran `sh` in it. They now name Debian's image.

## Tests that install nothing

We meant to ask before a system-wide install. It turned out that none is needed. apt can download a package, and the libraries that it lacks, with lists of its own and without root.
`dpkg-deb --extract` runs no script, and a wrapper of 2 lines shows those libraries to that one program. Even Chromium runs so.
That leaves the toolchains, which we no longer try to install: Debian 12's Go and Node were too old for the SDKs anyway.

**Time.** Stages ran in turn, and each built what it needed first. Now all builds come first and overlap, and nothing compiles while a cluster runs.
Stages with one small cluster then run side by side, with 6 cores each. The 4 runs of `verify` have only each other for company. In one trial all passed, in 413 s, where their times add up to 879 s.
Below 12 cores, stages still run in turn. The unit and integration tests fill the machine by themselves, and keep it.

`cargo build` and `cargo test` enable different features, and each links its own binary to `target/debug/inforce`. Side by side, one could swap the binary
under the other's cluster. So stages are grouped by the binary that they use.
