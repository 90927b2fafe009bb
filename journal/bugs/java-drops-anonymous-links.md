# With Gson 2.10, Java took an anonymous list of links for no link

State: mended.

**How it showed.** An independent tester of the clients gave the blocked users as `new ArrayList<>() {{ … }}`, with Gson 2.10.1 on the class path. The blocked user was allowed.

**Cause.** That version writes an anonymous class as null, which for a link says that there is none. An application's build can choose it over the SDK's 2.11.

**Fix.** The SDK copies a caller's maps and lists of links, parents and contexts before Gson sees them.

**Test.** `test_java_keeps_an_anonymous_list_of_links_with_an_older_gson` in `sdks/conformance/test_plans.py`.
