//! A fault under way, which records when it began, whether it fired, and when it was healed.

use std::time::Duration;

use inforce_checker::history::{Event, Fault, Reach, Span};

use crate::verify::testbed::Testbed;

/// A fault under way. It is recorded when dropped, as endless unless it was [`over`](Self::over).
pub(super) struct ActiveFault<'a> {
    testbed: &'a Testbed,
    fault: Fault,
}

impl<'a> ActiveFault<'a> {
    /// To be called before the fault was injected.
    pub(super) fn begin(testbed: &'a Testbed, kind: &str, reach: Reach, victims: &str) -> Self {
        let now = testbed.clock.now();
        if reach != Reach::Workers {
            println!("{:>10}  {kind}: {victims}", now.to_string());
        }
        let span = Span { from: now, to: now + Duration::from_hours(24) };
        let held = Span { from: now, to: now };
        Self { testbed, fault: Fault { kind: kind.into(), reach, span, held, fired: false } }
    }

    /// Notes that the faults have landed, and runs `meanwhile` before anything is undone.
    pub(super) async fn hold<T>(&mut self, fired: bool, meanwhile: impl Future<Output = T>) -> T {
        let from = self.testbed.clock.now();
        let outcome = meanwhile.await;
        self.fault.fired = fired;
        self.fault.held = self.testbed.clock.until_now(from);
        outcome
    }

    /// When the fault was last [held](Self::hold).
    pub(super) fn held(&self) -> Span {
        self.fault.held
    }

    /// For a fault that cannot fail to fire, and that undoes itself.
    pub(super) async fn during(mut self, harm: impl Future<Output = ()>) {
        self.hold(true, harm).await;
        self.over();
    }

    /// For a fault that has turned out to be another.
    pub(super) fn rename(&mut self, kind: &str) {
        println!("{:>10}  which came to: {kind}", self.testbed.clock.now().to_string());
        self.fault.kind = kind.into();
    }

    pub(super) fn over(mut self) {
        self.fault.span.to = self.testbed.clock.now();
    }
}

impl Drop for ActiveFault<'_> {
    fn drop(&mut self) {
        self.testbed.event_log.record(&Event::Fault(self.fault.clone()));
    }
}
