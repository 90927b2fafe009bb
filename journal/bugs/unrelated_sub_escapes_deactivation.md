# An administrator whose `sub` is neither her `userName` nor her `externalId` escapes her deactivation

State: open.

**How it showed.** The user `maria` had the `externalId` `00u17`, and was appointed under a third name, as with a provider that gives each application its own `sub`. After her deactivation she could still write.

**Cause.** Nothing that inforce is told links that name to the user.

**Fix.** None was tried. One is possible: an appointment could name its user, and be required to while there is a directory. That changes the API and the format. Until then, appoint her under one of the two names, or dismiss her.

**Test.** `known_issue_an_administrator_under_an_unrelated_sub_escapes_her_deactivation` is expected to fail.
