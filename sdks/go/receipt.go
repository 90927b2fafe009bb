//go:build cgo

package inforce

import "time"

// Receipt says that every check that starts from now on reflects a write, or is refused, and what
// the write did. Changes are named by their index in the request.
type Receipt struct {
	Position uint64 `json:"position"`
	Token    Token  `json:"token"`
	WaitedMS uint64 `json:"waited_ms"`
	// Verdict is the one field that a script needs: anything but Verified calls for a closer look.
	Verdict WriteVerdict `json:"verdict"`
	// DryRun says that nothing was applied, and that the rest is what would have happened.
	DryRun bool `json:"dry_run"`
	// Unavailable says that the node cannot or may not tell what the write did, so the fields below mean nothing.
	Unavailable bool  `json:"receipt_unavailable"`
	Changed     int   `json:"changed"`
	Unchanged   []int `json:"unchanged"`
	// StillAllowed has each revocation after which its subject has the access another way.
	StillAllowed []Finding `json:"still_allowed"`
	// StillDenied has each grant, join or resume whose subject a suspension still locks out.
	StillDenied []Finding `json:"still_denied"`
	// NowAllowed has each removal of a tuple that gave access, because the tuple was a block.
	NowAllowed []Finding `json:"now_allowed"`
	// AlsoCovered has each lock-out or resume of a typed name, which covers a second subject.
	AlsoCovered []Covered `json:"also_covered"`
	// PeopleReached is how many people the write's suspensions lock out.
	PeopleReached int `json:"people_reached"`
	// ReachedNobody has each suspension of a name that has no grant, group or member.
	ReachedNobody []int `json:"reached_nobody"`
	// Unchecked has the changes that were not followed to their end.
	Unchecked []int `json:"unchecked"`
	// Unverified has the removals and lock-outs that are in Unchecked or ReachedNobody.
	Unverified []int `json:"unverified"`
	// Redacted says that the receipt is Unavailable because the caller lacks the right read.
	Redacted bool `json:"redacted"`
	// Created is the id of the store or the model that the write made, or empty.
	Created string `json:"created"`
	// Holds is nil in a dry run, and if the node cannot or may not tell.
	Holds *Holds `json:"holds"`
}

// Holds says what became of the open sessions that a write took away.
type Holds struct {
	Closed int `json:"closed"`
	// Unconfirmed are those whose applications were told, and have not confirmed in time.
	Unconfirmed int `json:"unconfirmed"`
	// ServersUnheard are the servers with holds that have not said whether the write took any of theirs.
	ServersUnheard int `json:"servers_unheard"`
	// UnheardEndWithinMS is how long after the reply those servers have revoked such holds too.
	UnheardEndWithinMS int `json:"unheard_end_within_ms"`
}

// WriteVerdict says whether a write's removals and lock-outs did what they say. The write is in
// force in every case.
type WriteVerdict string

const (
	// Verified says that each was followed to its end, and left no access.
	Verified WriteVerdict = "verified"
	// AccessRemains says that one left access that it was meant to take: see StillAllowed.
	AccessRemains WriteVerdict = "access_remains"
	// Unverified says that one was not followed to its end, or that there is no receipt.
	Unverified WriteVerdict = "unverified"
)

// Covered is a subject that a change covers besides the name that it spells, as user:ana covers ana.
type Covered struct {
	Change  int    `json:"change"`
	Subject string `json:"subject"`
}

// Finding is a change that did not have the effect that it suggests.
type Finding struct {
	Change int `json:"change"`
	// Check is the check that Because is about, or nil.
	Check *Question `json:"check"`
	// Because is nil past about 1,000 paths.
	Because *Path `json:"because"`
}

// Path leads from a check to the Grant that allows it, or to the Suspended subject that denies it.
// Under a Model, it has the Tuples that prove the check or its exclusion.
type Path struct {
	// Kind is "granted" or "suspended", or under a model "related", "excluded" or "not_related".
	Kind      string     `json:"kind"`
	Grant     *HeldGrant `json:"grant"`
	Suspended string     `json:"suspended"`
	// Groups, Roles and Parents are the chains above the check's names, nearest first.
	Groups  []string    `json:"groups"`
	Roles   []string    `json:"roles"`
	Parents []string    `json:"parents"`
	Model   string      `json:"model"`
	Tuples  []HeldTuple `json:"tuples"`
	// Tombstones are removed tuples that still block.
	Tombstones []HeldTuple `json:"tombstones"`
	// By is the relation that excludes, and Lacks is where a tuple was sought, as object#relation.
	By    string   `json:"by"`
	Lacks []string `json:"lacks"`
}

// HeldTuple is a tuple as it was written.
type HeldTuple struct {
	User, Relation, Object string
	Condition              *Condition
	ExpiresAt              *time.Time `json:"expires_at"`
}

// HeldGrant is a grant's names, and its expiry if it has one.
type HeldGrant struct {
	Question
	ExpiresAt *time.Time `json:"expires_at"`
}
