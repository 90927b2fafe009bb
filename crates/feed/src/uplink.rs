//! The node's end of one relay's uplink, whether that is a socket or a call within the process.

use std::sync::Arc;

use inforce_protocol::late::LateServers;
use inforce_protocol::{FromNode, Incarnation, Origin, RelayId, SignedRecord, SiteName, ToNode};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::clock;
use crate::granting::{Granting, Notices, SurveyedCaches};

/// Answers one relay. If the link ends, the relay's leases stand: its caches may still be answering.
pub struct Uplink {
    granting: Arc<Granting>,
    relay: RelayId,
    site: Option<SiteName>,
    notices: watch::Receiver<Notices>,
    /// Who asked last, and in which history.
    asker: Option<(Incarnation, Option<Origin>)>,
    shown: Option<Vec<SignedRecord>>,
    survey: u64,
}

impl Uplink {
    /// For a `relay` that has proved its name and its `site`.
    pub fn open(granting: Arc<Granting>, relay: RelayId, site: Option<SiteName>) -> Self {
        granting.surveys.send_modify(|it| *it.linked.entry((site, relay)).or_default() += 1);
        let notices = granting.notices.subscribe();
        Self { granting, relay, site, notices, asker: None, shown: None, survey: 0 }
    }

    /// Takes a message, and has each `reply` sent in order.
    pub fn hear(&mut self, message: ToNode, mut reply: impl FnMut(FromNode)) {
        let Self { relay, site, .. } = *self;
        if let ToNode::Survey(survey, caches) = message {
            let survey = survey.min(self.survey);
            let at = Instant::now();
            let answer =
                SurveyedCaches { relay, site, at, caches: caches.into(), is_fresh: true, survey };
            return self.granting.surveys.send_modify(|surveys| {
                surveys.silent.remove(&(site, relay));
                surveys.answers.insert((site, relay), answer);
            });
        }
        let grant = self.granting.update(|grantor, now| grantor.hear(now, relay, site, &message));
        if let ToNode::Request(request) = message {
            let asker = Some((request.report.incarnation, request.origin));
            let is_new = std::mem::replace(&mut self.asker, asker) != asker;
            // H1: after the grant was made, so that no record from before it can come behind it.
            if is_new || self.notices.has_changed().is_ok_and(|it| it) {
                self.pass_notices_on(&mut reply);
            }
        }
        grant.map(FromNode::Grant).into_iter().for_each(reply);
    }

    /// Takes the names at the end of a message. Call it first, since the message may release a write.
    pub fn hear_of_late(&self, servers: &LateServers) {
        self.granting.lateness.lock().note_servers(clock::now(), (self.site, self.relay), servers);
    }

    /// Returns whenever [`Self::pass_notices_on`] may have something to send.
    pub fn notices(&self) -> watch::Receiver<impl Send + Sync + use<>> {
        self.granting.notices.subscribe()
    }

    /// Has the node's founding records sent if they have changed, and the survey that it wants.
    pub fn pass_notices_on(&mut self, mut send: impl FnMut(FromNode)) {
        let Some((_, origin)) = self.asker else { return };
        let notices = self.notices.borrow_and_update();
        let shown = notices.history.shown_to(origin);
        let survey = notices.survey;
        drop(notices);
        if self.shown.as_ref() != Some(&shown) {
            send(FromNode::Records(self.shown.insert(shown).clone()));
        }
        if std::mem::replace(&mut self.survey, survey) != survey {
            send(FromNode::Survey(survey));
        }
    }
}

impl Drop for Uplink {
    fn drop(&mut self) {
        let key = (self.site, self.relay);
        let mut is_last = false;
        self.granting.surveys.send_modify(|surveys| match surveys.linked.get_mut(&key) {
            Some(links @ 2..) => *links -= 1,
            _ => is_last = surveys.linked.remove(&key).is_some(),
        });
        if let Some((incarnation, _)) = self.asker.filter(|_| is_last) {
            self.granting.grantor.lock().link_closed(self.relay, incarnation);
        }
    }
}
