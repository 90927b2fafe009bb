//! Granting leases and vouching (N1 to N4).

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use foldhash::fast::FixedState;

use super::absences::Absences;
use super::conduct::Conduct;
use super::pace::Pace;
use super::record::{CacheView, Record};
use super::timeline::Timeline;
use crate::{
    CacheName, Census, History, Incarnation, LeaseLength, LeaseReply, LeaseRequest, MAX_LEASE,
    Mark, Moment, Position, Report, Vouch, Withheld,
};

/// How often to call [`Grantor::survey`], which reads every record. The wait for a survey passes for
/// slowness of the fleet, so with a longer one a slow cache on a short lease is hard to tell apart.
pub const SURVEY_EVERY: Duration = Duration::from_millis(10);

/// A node that has made no survey for this long has been paused.
const STALL: Duration = Duration::from_millis(100);

/// One life of a node's lease table.
///
/// Every method takes `&mut self`, which is what makes a grant atomic with vouching (N1). `now`
/// must come from a clock that is never slewed, read after the grantor was locked.
#[derive(Debug)]
pub struct Grantor {
    silent_until: Moment,
    read_index: Option<Position>,
    history: History,
    applied: Timeline,
    pace: Pace,
    /// A fixed hasher keeps a simulation repeatable; the keys are digests that no cache chooses.
    records: HashMap<Incarnation, Record, FixedState>,
    /// The incarnation that held the last vouch back. While it still does, no scan is needed.
    laggard: Option<Incarnation>,
    /// The conduct of those that left in debt. It passes to the next incarnation on their
    /// server, or a cache so slow that it has to reload would start afresh each time.
    bequests: BTreeMap<CacheName, Conduct>,
    absences: Absences,
    surveyed_at: Moment,
    leaseholders: u32,
    vouch: Vouch,
}

impl Grantor {
    /// A grantor that has forgotten whatever an earlier life granted (N4).
    pub fn new(now: Moment) -> Self {
        Self {
            silent_until: now + MAX_LEASE,
            read_index: None,
            history: History::default(),
            applied: Timeline::default(),
            pace: Pace::default(),
            records: HashMap::default(),
            laggard: None,
            bequests: BTreeMap::new(),
            absences: Absences::default(),
            surveyed_at: now,
            leaseholders: 0,
            vouch: Vouch::default(),
        }
    }

    /// The node is about to apply the log up to `position`, which may take a while.
    pub fn expect(&mut self, now: Moment, position: Position) {
        self.pace.offer(now, position);
    }

    /// The node has applied the log up to the end of `history`.
    pub fn advance(&mut self, now: Moment, history: History) {
        self.expect(now, history.position());
        self.applied.raise(now, now, history.position());
        self.history = history;
    }

    /// N4: a quorum has confirmed `position`, at a request made after this start. It is at least
    /// as high as anything that an earlier life vouched for.
    pub fn confirm_read_index(&mut self, position: Position) {
        self.read_index.get_or_insert(position);
    }

    /// Whether the node has applied its read index, and so grants leases.
    pub fn is_granting(&self) -> bool {
        self.read_index.is_some_and(|index| index <= self.history.position())
    }

    /// Whether the leases of any earlier life have run out, so that the node vouches.
    pub fn is_vouching(&self, now: Moment) -> bool {
        now >= self.silent_until
    }

    /// Answers a request from the cache on the server `name`. A lease is on record before the
    /// reply exists (N1).
    pub fn request(&mut self, now: Moment, name: CacheName, request: LeaseRequest) -> LeaseReply {
        let LeaseRequest { incarnation, id, length, applied, condition } = request;
        self.report(now, Report::Applied(incarnation, applied));
        if let Some(pause) = condition.pause.filter(|_| self.may_judge(now)) {
            self.records.entry(incarnation).or_default().hear_of(now, pause);
        }
        let mut shortened_by = Duration::ZERO;
        let floor = self.floor(now, length).and_then(|floor| {
            let record = self.records.entry(incarnation).or_default();
            record.inherit(now, name, length, || Some(self.bequests.remove(&name)?.inherited(now)));
            record.serve_probation(now, name, &request, &self.absences);
            record.hear_refusing(condition.refusing);
            record.admit(now, length, &self.pace)?;
            shortened_by = record.shortening(now, length, &self.pace);
            record.grant(now, name, floor.position, length, shortened_by);
            self.absences.readmit(name, record.present_since(now));
            Ok(floor)
        });
        let warning = self.records.get(&incarnation).is_some_and(|it| it.deserves_warning(now));
        let (latest, origin) = (self.history.mark(), self.history.origin());
        LeaseReply { incarnation, id, floor, shortened_by, latest, origin, warning }
    }

    /// Takes note of a report, from the cache itself or passed on by another node.
    pub fn report(&mut self, now: Moment, report: Report) {
        let (Report::Applied(incarnation, _) | Report::Left(incarnation)) = report;
        let record = self.records.entry(incarnation).or_default();
        // A cache that is behind as it leaves has usually died, and its successor speaks for it.
        if matches!(report, Report::Left(_))
            && let Some((server, absence)) = record.take_absence(now, &self.pace)
        {
            self.absences.charge(now, server, absence);
        }
        match report {
            Report::Applied(_, mark) => record.report(now, mark, &self.history, &self.pace),
            Report::Left(_) => self.bequests.extend(record.leave(now)),
        }
    }

    /// N3: vouches for as much as can be, and returns the vouch if it is higher than the last.
    /// Call it after anything has changed, and at [`Self::next_vouch_by_time`].
    pub fn vouch(&mut self, now: Moment) -> Option<Vouch> {
        let vouched = self.vouch.position();
        if !self.is_vouching(now) || vouched == self.history.position() || self.laggard_remains(now)
        {
            return None;
        }
        let mut position = self.history.position();
        self.laggard = None;
        for (&incarnation, record) in &mut self.records {
            record.match_report(&self.history);
            if record.applied() < position
                && let Some(lowest) =
                    record.may_answer_from(now).filter(|&lowest| lowest < position)
            {
                (position, self.laggard) = (lowest, Some(incarnation));
            }
        }
        let mark = self.history.mark_from(position);
        (position > vouched && mark.position == position).then(|| {
            self.vouch = Vouch { mark, census: self.census(position) };
            self.vouch
        })
    }

    /// When time alone may next allow a higher vouch.
    pub fn next_vouch_by_time(&self, now: Moment) -> Option<Moment> {
        if self.is_vouching(now) {
            self.records.get(&self.laggard?)?.next_expiry(now)
        } else {
            Some(self.silent_until)
        }
    }

    /// Measures the fleet's pace and forgets what no longer matters.
    pub fn survey(&mut self, now: Moment) {
        self.records.retain(|_, record| !record.can_be_forgotten(now));
        self.bequests.retain(|_, conduct| !conduct.is_clean(now));
        self.call_the_roll(now);
        let mut reported = Vec::with_capacity(self.records.len());
        for record in self.records.values_mut() {
            record.match_report(&self.history);
            if record.holds_lease(now) {
                reported.push(record.applied());
            }
        }
        self.leaseholders = reported.len() as u32;
        self.pace.observe(now, &mut reported);
    }

    /// How many caches held a lease from this node at the last survey.
    pub fn leaseholders(&self) -> u32 {
        self.leaseholders
    }

    /// Every cache that this life has granted a lease to, unless it has left or is long gone.
    pub fn caches(&self, now: Moment) -> impl Iterator<Item = CacheView> {
        self.records.values().filter_map(move |record| record.view(now, &self.applied))
    }

    /// N2, at its low end, which leaves a healthy cache the most time to receive a burst.
    fn floor(&self, now: Moment, length: LeaseLength) -> Result<Mark, Withheld> {
        let read_index =
            self.read_index.filter(|_| self.is_granting()).ok_or(Withheld::Starting)?;
        // Without this term a cache that renews but never applies would hold a write for ever.
        let overdue = self.applied.ago(now, MAX_LEASE - length.get());
        Ok(self.history.mark_from(self.vouch.position().max(read_index).max(overdue)))
    }

    /// A node that has itself been paused or cut off blames nobody.
    fn may_judge(&self, now: Moment) -> bool {
        now.since(self.surveyed_at) <= STALL && self.leaseholders > 0
    }

    /// Charges the caches that have fallen silent.
    fn call_the_roll(&mut self, now: Moment) {
        let may_judge = self.may_judge(now);
        self.surveyed_at = now;
        self.absences.forget_lived_down(now);
        let last_heard = self.records.values().map(Record::heard_at).max().unwrap_or(now);
        for record in self.records.values_mut() {
            if !may_judge {
                record.excuse_silence();
            } else if record.is_missed(now, last_heard)
                && let Some((server, absence)) = record.take_absence(now, &self.pace)
            {
                self.absences.charge(now, server, absence);
            }
        }
    }

    fn laggard_remains(&mut self, now: Moment) -> bool {
        let Some(record) = self.laggard.and_then(|laggard| self.records.get_mut(&laggard)) else {
            return false;
        };
        record.match_report(&self.history);
        record.may_answer_from(now).is_some_and(|lowest| lowest <= self.vouch.position())
    }

    fn census(&self, position: Position) -> Census {
        let mut census = Census::default();
        for record in self.records.values().filter(|record| record.is_in_fleet()) {
            *if record.applied() >= position { &mut census.caches } else { &mut census.fenced } +=
                1;
        }
        census
    }
}
