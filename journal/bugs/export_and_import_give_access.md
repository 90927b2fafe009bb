# `export | import` let suspended people in, and made expiring grants permanent

State: mended.

**How it showed.** Both commands exited with 0, and the new cluster allowed a suspended contractor and a locum whose grant had ended. A store's export lacked the suspensions too, and the memberships through which a bound store's blocks reach people.

**Cause.** An export held only what gives access.

**Fix.** `inforce export` asks for `for_import`. The reply is the CSV only if no grant expires and nobody is locked out. Otherwise it is changes: the suspensions and the memberships below them, and then the grants with their expiries. A store's export has the same lock-outs, and the bound memberships if they can deny.

**Test.** `import::an_export_carries_its_expiries_and_lockouts_to_an_import` and `import::a_stores_export_carries_what_denies_from_outside_it`.

**Cost.** The format of `inforce export` depends on the state, so a script that wants CSV must say `--csv`, whose header differs. The default reply of `GET /v1/export` is unchanged. Choosing the format may read every grant once more, and changes are imported one batch at a time, where CSV has 4 in flight.

**Review.** Two real clusters gave no more access in the copy, for cycles of groups, typed names, `scim/deactivated`, an offboarding and a role. But `export --csv | import` still lost lock-outs and expiries, with exit code 0.
A report's first column is now `reported_subject`, and an import refuses it. `import::a_report_is_not_imported_since_it_lacks_the_lockouts` failed before. The default reply of `GET /v1/export` must keep its header, which is [a limit](../../docs/limits.md#tools).
