# Behind the example for nginx, a large upload got a 503 for ever

State: mended.

**How it showed.** Independent testing of a1a4c50e let a guarded location take 50 MB. Each upload of over 1 MB then got the 503 that stands for a cache that is not current.

**Cause.** nginx holds the subrequest to the default limit of its own location, although it sends no body. The example turns every failure of the subrequest into a 503.

**Fix.** That location has no limit, so only the guarded one's counts.

**Test.** `nginx_guards_an_application`.
