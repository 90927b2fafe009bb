# An import took actions from a role

State: mended.

**How it showed.** An independent tester of clients and connectors found it at `1ba67a3f`. A file defined `carer` as `sign`, and every carer lost `read`.

**Cause.** The import's safeguard covered only grants and tuples.

**Fix.** It also refuses a definition that leaves out an action. The import stops at that batch. The command cannot tell beforehand, since no route lists a role's actions.

**Test.** The cluster's `an_import_takes_no_action_from_a_role`.
