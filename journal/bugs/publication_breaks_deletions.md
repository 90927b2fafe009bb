# The feed's publication made the application's own deletions fail

State: mended.

**How it showed.** An independent tester, who worked from other people's reports, followed a table with `REPLICA IDENTITY FULL` and an unmapped generated column on PostgreSQL 18. Every `DELETE` then failed. We found the same on every release for a published table that loses its key.

**Cause.** Release 18 refuses updates and deletions if the identity has a generated column that is not published. The feed looked only at the columns that it needs, and never took a table out of its publication.

**Fix.** One query says whether publishing a table harms it. The feed refuses such a table, and each start takes any out of the publication. A new generated column makes it start again.

**Test.** `a_generated_column_never_leaves_deletions_failing` on release 18, and `a_table_that_loses_its_key_is_taken_out_of_the_publication`.

**What remains.** Deletions fail from the migration until the feed's next look, which is half a second if it runs. A feed that does not own the publication can only log the command.
