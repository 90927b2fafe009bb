//! Keeps the shared library in memory once it has been loaded.
//!
//! Its handler for `SIGBUS`, its threads and the destructors of its thread-locals all outlive
//! `dlclose`, and would otherwise run code that is gone.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|it| it == "linux") {
        println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
    }
}
