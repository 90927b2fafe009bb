# Results that are safe in an `if`

**Decision.** Where a result could be true for a denial or a refusal, the `if` is made right, or an error. JavaScript allows neither, and gets boolean forms.

**Status: stands.**

We tried each result of each SDK as a condition. Go, Java and Rust take only booleans there. Nine of the ten tests in `test_truth.py` fail on 0.1.0.

| result | now | what else we considered |
| --- | --- | --- |
| Python's `check_many` | `TypeError` | Meaning `all` would silently change `if not decisions`, and admit an empty list. |
| Python's unawaited calls | `TypeError`, from a wrapper that asyncio and mocks take for a coroutine | Answering at once would block the loop. |
| Python's `verdict` | true only if verified | Raising would break generic code that tests every field. |
| C's status of a check | does not compile as a condition; `inforce_allows` is the boolean | A struct would break every correct caller. New numbers would silently change old programs. |
| C's `verdict` | 0 or 1, beside `access_remains` | It was 2 when access remained. The two functions that fill it in have new symbols, so an old program fails to link. |
| Node's `decide`, `decideMany`, promises and `verdict` | still truthy; `checkWaiting` and `verified` are booleans | Returning `false` for a denial silently loses its position. A promise only when the check must wait would pass every test unawaited, and then allow during a lapse. |

C's guard wraps the status in `<< 0`, and makes `-Wint-in-bool-context` an error for the rest of the file. We tried it with GCC and Clang. Two versions failed first: a cast back to the enum hid the shift from Clang, and
GCC said nothing once the header was in a system directory, which a line marker mends. `-w` turns the guard off. C++ has a deleted conversion instead.

The status of a write is left alone, since `if (!inforce_write(…))` is right.
