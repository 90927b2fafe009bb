# The console showed in green a lock-out that was not verified

State: mended.

**How it showed.** Once the receipt was closed, the page said that the firm was locked out, while one of its people was still allowed.

**Cause.** The page knew only that the write was in force.

**Fix.** It gets the whole reply, and warns unless the verdict is `verified`.

**Test.** "a suspension that is not verified is not shown in green", in `suspend.test.js`.

**Review.** Nothing was found by reading.
