# Cerbos's form lost a block on an integer if its table gave no type

State: mended.

**How it showed.** An independent tester of clients gave a table that had a column's `sql`, but not its `type`. The adapter listed a chart whose check was denied.

**Cause.** [The earlier fix](cerbos-form-lists-blocked-row.md) took any entry to state a type, and the default is text.

**Fix.** A field's type is optional, and only a stated one narrows the list.

**Test.** The model's `a_column_whose_entry_states_no_type_may_hold_integers`.

**Cost.** In Rust, `Field::id_type` is now an `Option`.
