# A forked child of a private cache refused for good once its parent had reloaded

State: mended.

**How it showed.** After a restore the parent loaded a new region and answered again. Its child still refused 10 s later.

**Cause.** A private region has no path, and the new one was handed only to the parent's handle.

**Fix.** The parent keeps the latest region's descriptor in a socket that every child has inherited. After a refusal a handle peeks at it, as a handle on an agent's cache looks at the path. That also serves a child that was forked before the first load, or that has become another user.

**Test.** `every_child_follows_its_parent_from_region_to_region`, in `worker/src/mailbox.rs`.
`a_region_that_the_parent_gets_is_posted_for_its_children`, in `worker/src/private.rs`, covers the parent.

**Cost.** A private cache has two more descriptors, and a refused check makes two more system calls.

**Review.** By reading, the old region leaves the mailbox before the new one comes, so no child goes back. Nothing was found.
