# A WebDAV copy through the guard overwrote another ward's file

State: mended.

**How it showed.** An independent tester with other people's software put WsgiDAV behind the guard. A `COPY` from ward 4 wrote into ward 5.

**Cause.** Only the request's own path was checked, and not its `Destination`.

**Fix.** The destination must be allowed as a `PUT`, at the start and again for the reply. The request's own method would not do, since a route may let a reader `COPY`. The headers in which object stores name a source are checked as a `GET`. A value that could be read in two ways gets a 400, and `Path-Info`, which some servers take for the path, is removed.

**Test.** `a_header_that_names_another_path_is_checked_or_refused`, in `sessions/guard/requests.rs`.

**Cost.** A second check for such requests. At first [only their own path was held](revoked_destination_keeps_copying.md).
