# An export came in a content type that the API's description did not list

State: mended.

**How it showed.** Schemathesis asked for `GET /v1/export?for_import=true`, and got `text/plain` where only `text/csv` was described.

**Cause.** [The fix for imports](export_and_import_give_access.md) added that type to the route, and not to its description. A store's `application/x-ndjson` had never been listed.

**Fix.** The description lists all three.

**Test.** `outside::schemathesis_finds_no_server_error`, which failed before the fix and passes with it.

**Review.** By reading, the route replies with no other type than those three. Nothing was found.
