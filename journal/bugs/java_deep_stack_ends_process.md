# A check in a store on a nearly full stack ended the JVM

State: mended.

**How it showed.** An application that recursed without end, and checked in a store at each level, died of a signal where it should have got a `StackOverflowError`.

**Cause.** Such a check takes up to 96 KiB of stack, and the JVM keeps only 80 KiB for native code.

**Fix.** The native methods that check, open, parse or write move to a new stack if less than 256 KiB are left.

**Test.** `test_java_throws_when_a_check_in_a_store_finds_the_stack_full` in `sdks/conformance/test_hosts.py`.

**Cost.** A check on a thread with less than 256 KiB of stack left maps a stack for the call, which takes some microseconds.

**Review.** By reading, each native method that checks, opens or writes goes through the guard. Nothing was found.
