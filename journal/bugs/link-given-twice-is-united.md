# A handle that was given a chart's new ward kept the old one too

State: mended.

**How it showed.** Independent testing of a1a4c50e found it by reading. In Go, Java and C, a handle with links can be given more.

**Cause.** Two lists for one relation were united, so the old ward's nurses still read a chart that had moved.

**Fix.** Other users for a link that the handle has are an error. Replacing the list would silently drop a block for a caller who meant to add one.

**Test.** `a_link_that_is_given_again_keeps_no_old_user` in `sdks/edge/src/handle.rs`.

**Cost.** A caller must give all of one relation's users at once.
