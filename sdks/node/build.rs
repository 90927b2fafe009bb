//! Links the library as Node wants an addon linked.

fn main() {
    napi_build::setup();
}
