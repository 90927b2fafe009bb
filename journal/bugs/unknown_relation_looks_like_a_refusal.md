# Behind the example for nginx, an unknown relation got a 503

State: mended.

**How it showed.** Our own review found it. A check that has no answer, such as one of a relation that the model lacks, reached the client as a 503 with `Retry-After`. No retry could help.

**Cause.** nginx turns every status of the agent's but 200, 401 and 403 into a 500, and the example took each of those for a refusal.

**Fix.** The example keeps the agent's status, and leaves the 500 if that blames the request.

**Test.** `nginx_guards_an_application`, among the cluster tests.

**Cost.** None.
