# A config file's token overrides `INFORCE_TOKEN` in silence

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. The config file has `token-file`, as the one from `setup` has root's. Maria, who may only read, puts her own token in `INFORCE_TOKEN`. Her grant applies, and the trail says that root made it. Other variables override the file, and `INFORCE_TOKEN_FILE` does.
She could read root's token anyway. The harm is a wrong actor in the trail, and a command with more rights than she meant it to have.

**Cause, by reading.** `configure` in [connection.rs](../../crates/cli/src/connection.rs) prefers `token_file` wherever that came from. `INFORCE_TOKEN` is no flag's variable, so [the settings](../../crates/cli/src/settings.rs) do not rank it above the file.

**Likely fix.** Leave out the file's `token-file` when `INFORCE_TOKEN` is set, or refuse the two together. No fix has been tried.

**Test.** `known_issue_a_config_files_token_overrides_the_variable`.
