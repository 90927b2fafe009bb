"""What a write did. Changes are named by their index in the request."""

from collections.abc import Sequence
from dataclasses import dataclass, fields
from typing import Any, Literal

from inforce._truth import Verdict


@dataclass(frozen=True)
class Finding:
    """A change that did not have the effect that it suggests."""

    change: int
    check: dict[str, str] | None = None
    """The subject, action and resource of the check that `because` is about."""
    because: dict[str, Any] | None = None
    """The path, as `/v1/explain` gives it. None past about 1,000 paths."""


@dataclass(frozen=True)
class Covered:
    """A subject that a change covers besides the name it spells, as `user:ana` covers `ana`."""

    change: int
    subject: str


@dataclass(frozen=True)
class Holds:
    """What became of the open sessions that a write took away."""

    closed: int = 0
    unconfirmed: int = 0
    """Those whose applications were told, and have not confirmed in time."""
    servers_unheard: int = 0
    """The servers with holds that have not said whether the write took any of theirs."""
    unheard_end_within_ms: int = 0
    """This long after the reply, those servers have revoked such holds too."""


@dataclass(frozen=True)
class Receipt:
    """A write is in force: every check that starts from now on reflects it, or is refused."""

    position: int
    token: str
    waited_ms: int
    verdict: Literal["verified", "access_remains", "unverified"] = "unverified"
    """The one field that a script needs: whether each removal and lock-out was followed to its
    end, and left no access. The write is in force in every case."""
    dry_run: bool = False
    """Nothing was applied, and the rest says what would have happened."""
    receipt_unavailable: bool = False
    """The node cannot or may not tell what the write did, so the fields below mean nothing."""
    changed: int = 0
    unchanged: Sequence[int] = ()
    still_allowed: Sequence[Finding] = ()
    """Each revocation after which its subject has the access another way."""
    still_denied: Sequence[Finding] = ()
    """Each grant, join or resume whose subject a suspension still locks out."""
    now_allowed: Sequence[Finding] = ()
    """Each removal of a tuple that gave access, because the tuple was a block."""
    also_covered: Sequence[Covered] = ()
    """Each lock-out or resume of a typed name, which covers a second subject."""
    people_reached: int = 0
    """How many people the write's suspensions lock out."""
    reached_nobody: Sequence[int] = ()
    """Each suspension of a name that has no grant, group or member."""
    unchecked: Sequence[int] = ()
    """The changes that were not followed to their end."""
    unverified: Sequence[int] = ()
    """The removals and lock-outs that are unchecked, or reached nobody."""
    redacted: bool = False
    """The receipt is unavailable because the caller lacks the right `read`."""
    created: str | None = None
    """The id of the store or the model that the write made."""
    holds: Holds | None = None
    """None in a dry run, and if the node cannot or may not tell."""

    @property
    def verified(self) -> bool:
        """Whether the verdict is "verified"."""
        return self.verdict == "verified"


def read_receipt(reply: dict[str, Any]) -> Receipt:
    known = _known(Receipt, reply)
    known["verdict"] = Verdict(reply.get("verdict", "unverified"))
    for name in ("still_allowed", "still_denied", "now_allowed"):
        known[name] = [Finding(**_known(Finding, it)) for it in reply.get(name, ())]
    covered = reply.get("also_covered", ())
    known["also_covered"] = [Covered(**_known(Covered, it)) for it in covered]
    if reply.get("holds"):
        known["holds"] = Holds(**_known(Holds, reply["holds"]))
    return Receipt(**known)


@dataclass(frozen=True)
class Commit:
    """Every commit of a source's database up to `lsn` is in force."""

    lsn: str
    token: str
    """What a check can demand with `at_least`."""
    bad_rows: int
    """The source's rows that give no tuple although they should. None could keep anybody out."""


def read_commit(reply: dict[str, Any]) -> Commit:
    return Commit(**_known(Commit, reply))


def _known(kind: type, reply: dict[str, Any]) -> dict[str, Any]:
    return {field.name: reply[field.name] for field in fields(kind) if field.name in reply}
