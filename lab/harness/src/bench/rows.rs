//! The results, as rows of figures.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::bench::histogram::exact_quantile;

/// One thing that was measured.
#[derive(Debug, Serialize)]
pub(crate) struct Row {
    /// What it was.
    pub what: String,
    /// How it came out.
    pub figures: Vec<Figure>,
}

/// One number.
#[derive(Debug, Serialize)]
pub(crate) struct Figure {
    /// What it counts.
    pub name: &'static str,
    /// How many.
    pub value: f64,
    /// Of what. Empty for a plain count.
    pub unit: &'static str,
}

impl Figure {
    pub(crate) fn count(name: &'static str, count: u64) -> Self {
        Self { name, value: count as f64, unit: "" }
    }

    pub(crate) fn rate(count: usize, span: Duration) -> Self {
        Self::count("a second", (count as f64 / span.as_secs_f64()) as u64)
    }

    pub(crate) fn bytes(name: &'static str, bytes: f64) -> Self {
        Self { name, value: bytes, unit: "B" }
    }

    pub(crate) fn time(name: &'static str, time: Duration) -> Self {
        Self { name, value: time.as_secs_f64(), unit: "s" }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, value, unit } = *self;
        match unit {
            "s" => write!(f, "{name} {:.2?}", Duration::from_secs_f64(value)),
            "B" if value >= 1e6 => write!(f, "{name} {:.1} MB", value / 1e6),
            "B" => write!(f, "{name} {value:.1} B"),
            _ => write!(f, "{name} {value}"),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures: Vec<_> = self.figures.iter().map(Figure::to_string).collect();
        write!(f, "{:<52}{}", self.what, figures.join(", "))
    }
}

/// How long each of many operations took.
#[derive(Default)]
pub(crate) struct Times(Vec<Duration>);

impl Times {
    pub(crate) fn record(&mut self, time: Duration) {
        self.0.push(time);
    }

    /// The median, the p99 and the longest.
    pub(crate) fn figures_with_longest(self) -> Vec<Figure> {
        self.with_tail(&[("p99", 0.99), ("worst", 1.0)])
    }

    /// The median, and the tail as far as there are samples for it.
    pub(crate) fn figures(self) -> Vec<Figure> {
        let tail: &[_] = match self.0.len() {
            0 => return Vec::new(),
            1..1_000 => &[("worst", 1.0)],
            _ => &[("p99", 0.99), ("p99.9", 0.999)],
        };
        self.with_tail(tail)
    }

    fn with_tail(mut self, tail: &[(&'static str, f64)]) -> Vec<Figure> {
        self.0.sort_unstable();
        let at = |&(name, quantile)| Figure::time(name, exact_quantile(&self.0, quantile));
        [("p50", 0.5)].iter().chain(tail).map(at).collect()
    }
}

pub(crate) struct Report<'a> {
    pub(crate) rows: Vec<Row>,
    show: &'a mut dyn FnMut(&Row),
}

impl<'a> Report<'a> {
    pub(crate) fn new(show: &'a mut dyn FnMut(&Row)) -> Self {
        Self { rows: Vec::new(), show }
    }

    pub(crate) fn add(&mut self, what: impl Into<String>, figures: impl Into<Vec<Figure>>) {
        let row = Row { what: what.into(), figures: figures.into() };
        (self.show)(&row);
        self.rows.push(row);
    }
}
