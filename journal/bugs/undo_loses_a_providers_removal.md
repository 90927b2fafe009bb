# After an undo, a provider's removal succeeded and left the member in

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `aab1c9f3`. The provider adds somebody to a group, a restore with `--until` leaves that out, and root repeats it from the file. The provider later replaces the group's members without her. It gets a 200, and she keeps the group's access.

**Cause.** The file has the `join`, but not the directory's record of it. So she counted as an administrator's member, whom a replacement spares.

**Fix.** While the cluster is held, a `join` of a provider's user or group to a provider's group is entered in the directory too. A `leave` is not, since the provider's next full list would then undo an administrator's removal.

**Test.** `a_provider_that_replaces_members_removes_one_whose_join_root_has_repeated`, in the crate `state`.

**Cost.** The file does not say whose each `join` was. So an administrator's own member becomes the provider's too, and its next full list takes her out.

**Review.** A tester of this fix found that [a renamed leaver got back in](undo_renames_a_leaver_back_in.md).
