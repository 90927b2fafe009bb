# Java's client said `not_applied` of a write that the JDK had sent twice

State: mended.

**How it showed.** With the property `jdk.httpclient.enableAllMethodRetry`, a stand-in took a write and closed the connection. The JDK sent it again, got a 403, and the write failed as `NOT_APPLIED`.

**Cause.** The client took one exchange for one attempt, so the second reply seemed to speak for the first request too.

**Fix.** Only one connection gets an attempt's body. The attempt otherwise ends as unknown, and the client itself sends the write again.

**Test.** `test_java_doubts_a_write_though_the_jdk_may_send_it_again_unseen` in `sdks/conformance/test_hosts.py`.

**Review.** A second reader found nothing, by reading.
