# A host that unloaded the C library died of `SIGSEGV` at its exit

State: mended.

**How it showed.** A host loaded the library as a plug-in, checked on another thread, called `dlclose`, and crashed as it ended.

**Cause.** The hook that flushes the decision logs runs during the unload, and leaves the destructor of a thread-local behind. The handler for `SIGBUS` outlived its code too.

**Fix.** On Linux the C and Java libraries are linked with `-z nodelete`, as Node's addon already was.

**Test.** `test_c99_library_stays_in_memory_when_its_host_unloads_it` in `sdks/conformance/test_hosts.py`.

**Cost.** `dlclose` no longer frees the library's memory.

**Review.** A second reader ran the first case again on a release build, and the host ended cleanly. `readelf` shows the flag in the C, Java and Node libraries. Python's lacks it, but CPython never unloads an extension. Nothing was found.
