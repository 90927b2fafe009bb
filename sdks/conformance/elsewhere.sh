#!/bin/sh
# Tries the fake and checks over HTTP on other systems, as far as x86-64 Debian 12 can: it
# type-checks for macOS, and builds for Windows and runs under Wine. Run it from the repository's
# root, after `cargo xtask test go`. It unpacks 300 MB of Debian's packages under target/tools.
set -eu
debian=$PWD/target/tools/debian
for package in rustc-web rust-web-src gcc-mingw-w64-x86-64-win32 wine64; do
    test -d "$debian/$package" || xtask/unpack.sh $package
done

# Debian has the standard library of other systems only as source, for its own compiler.
rust=$debian/rustc-web/usr mingw=$debian/gcc-mingw-w64-x86-64-win32/usr wine=$debian/wine64/usr
ln -sfn "$debian/rust-web-src/usr/lib/rustlib/src" "$rust/lib/rustlib/src"
ln -sf x86_64-w64-mingw32-gcc-win32 "$mingw/bin/x86_64-w64-mingw32-gcc"
export PATH="$mingw/bin:$PATH"
cross() {
    LD_LIBRARY_PATH=$rust/lib:$rust/lib/x86_64-linux-gnu RUSTC=$rust/bin/rustc RUSTC_BOOTSTRAP=1 \
        CARGO_PROFILE_DEV_DEBUG=false cargo "$@" --quiet -Zbuild-std --target-dir target/elsewhere
}

# Nothing is linked, so the C in ring and BLAKE3 need not be compiled.
CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true cross check --target aarch64-apple-darwin \
    -p inforce-c -p inforce-java -p inforce-nodejs -p inforce-python
echo "macOS: the 4 native libraries type-check"

# Unpacked, Wine has no zlib. Wine 8 also lacks the function from which Rust and Go take random numbers.
export INFORCE_WINE="$wine/lib/wine/wine64" WINEPREFIX="$PWD/target/elsewhere/wine" WINEDEBUG=-all
system32=$WINEPREFIX/drive_c/windows/system32 zlib=$wine/x86_64-w64-mingw32/lib/zlib1.dll
ln -sf wineserver64 "$wine/lib/wine/wineserver"
cp "$zlib" "$wine/lib/x86_64-linux-gnu/wine/x86_64-windows"
mkdir -p "$system32"
cp "$zlib" "$system32"
x86_64-w64-mingw32-gcc -shared -o "$system32/bcryptprimitives.dll" -xc - <<C
#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(BYTE *to, SIZE_T count) { return RtlGenRandom(to, count); }
C

windows=x86_64-pc-windows-gnu
CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER=$INFORCE_WINE cross test --target $windows -p inforce-fake --test anywhere
cross build --target $windows -p inforce-c -p inforce-java
trap 'rm -f sdks/go/inforce_windows_amd64.syso' EXIT
cp target/elsewhere/$windows/debug/libinforce_c.a sdks/go/inforce_windows_amd64.syso
CGO_ENABLED=1 GOOS=windows CC=x86_64-w64-mingw32-gcc \
    go -C sdks/conformance/go build -buildvcs=false -o "$PWD/target/sdks/go-driver.exe"
target/sdks/venv/bin/pytest --quiet -c sdks/conformance/pytest.ini sdks/conformance/test_fake.py sdks/conformance/test_http.py
