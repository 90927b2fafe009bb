"""Permission checks that are current, or refuse.

cache = inforce.Cache.open("/dev/shm/inforce/cache")
if cache.check("ana", "read", "ward/4"):  # raises NotCurrent rather than guess
    show_the_chart()
"""

from inforce import change
from inforce._admin import NAME_THE_SERVER, Admin
from inforce._cache import Cache
from inforce._errors import BadArgument, Denied, InforceError, NotCurrent, Unanswerable, WriteError
from inforce._fake import Fake
from inforce._hold import Hold
from inforce._native import Decision, flush
from inforce._plan import Field, Link, Parent, Plan, Sql
from inforce._receipt import Commit, Covered, Finding, Holds, Receipt

__all__ = [
    "NAME_THE_SERVER",
    "Admin",
    "BadArgument",
    "Cache",
    "Commit",
    "Covered",
    "Decision",
    "Denied",
    "Fake",
    "Field",
    "Finding",
    "Hold",
    "Holds",
    "InforceError",
    "Link",
    "NotCurrent",
    "Parent",
    "Plan",
    "Receipt",
    "Sql",
    "Unanswerable",
    "WriteError",
    "change",
    "flush",
]
