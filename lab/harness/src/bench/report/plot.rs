//! Draws the wait and the refusals of a scenario over time, with its faults and bursts marked.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::figures::milliseconds;
use crate::bench::load::{Wait, Writes};
use crate::bench::scenario::{Fault, FaultKind};
use crate::bench::servers::{Checks, Counts, SLOT};

const WIDTH: u32 = 960;
const HEIGHT: u32 = 600;
const FONT: &str = "sans-serif";
const STRONG: RGBColor = RGBColor(0, 90, 181);
const WEAK: RGBColor = RGBColor(150, 150, 150);
const BURST: RGBColor = RGBColor(0, 158, 115);

/// Marks are drawn as bars, in this many rows above the curves.
const ROWS: usize = 6;

/// More marks than this could not be told apart, so only some of them are drawn.
const MAX_MARKS: usize = 200;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

struct Curve {
    name: &'static str,
    colour: RGBColor,
    /// One for each slot of the timeline.
    values: Vec<f64>,
}

struct Mark {
    name: &'static str,
    colour: RGBColor,
    at: Duration,
    lasts: Duration,
}

pub(super) fn draw(
    path: &Path,
    title: &str,
    faults: &[Fault],
    writes: &Writes,
    checks: &Checks,
) -> Result<()> {
    let page = SVGBackend::new(path, (WIDTH, HEIGHT)).into_drawing_area();
    page.fill(&WHITE)?;
    let (top, bottom) = page.titled(title, (FONT, 22))?.split_vertically(HEIGHT * 11 / 20);
    let marks = marks(faults, writes);
    panel(&top, "wait (ms)", &wait_curves(&writes.waits, checks.timeline.len()), &marks)?;
    panel(&bottom, "checks refused a second", &refusal_curves(&checks.timeline), &marks)?;
    Ok(page.present()?)
}

fn marks(faults: &[Fault], writes: &Writes) -> Vec<Mark> {
    let faults = faults.iter().step_by(faults.len().div_ceil(MAX_MARKS).max(1)).map(|fault| {
        let (name, colour) = match fault.harm {
            FaultKind::Freeze => ("frozen", RGBColor(86, 180, 233)),
            FaultKind::Kill => ("killed", RGBColor(213, 94, 0)),
            FaultKind::CutOff => ("cut off", RGBColor(204, 121, 167)),
            FaultKind::ThrottleCpu | FaultKind::ThrottleLinks => ("starved", RGBColor(90, 90, 90)),
            FaultKind::Delay => ("delayed", RGBColor(90, 90, 90)),
            FaultKind::Stop | FaultKind::StopAndEmptyDisk => ("restarted", RGBColor(230, 159, 0)),
        };
        Mark { name, colour, at: fault.at, lasts: fault.lasts }
    });
    let bursts = writes.bursts.iter().map(|burst| {
        let Wait { due: at, took: lasts, .. } = burst.wait;
        Mark { name: "burst", colour: BURST, at, lasts }
    });
    faults.chain(bursts).collect()
}

fn wait_curves(waits: &[Wait], slots: usize) -> [Curve; 2] {
    let mut by_slot = vec![Vec::new(); slots];
    for wait in waits {
        if let Some(slot) = by_slot.get_mut(wait.due.div_duration_f64(SLOT) as usize) {
            slot.push(milliseconds(wait.took));
        }
    }
    by_slot.iter_mut().for_each(|slot| slot.sort_by(f64::total_cmp));
    let curve = |name, colour, pick: fn(&[f64]) -> Option<&f64>| {
        let values = by_slot.iter().map(|slot| pick(slot).copied().unwrap_or(0.0)).collect();
        Curve { name, colour, values }
    };
    [curve("median", WEAK, |slot| slot.get(slot.len() / 2)), curve("longest", STRONG, <[_]>::last)]
}

fn refusal_curves(timeline: &[Counts]) -> [Curve; 2] {
    let curve = |name, colour, count: fn(&Counts) -> u64| {
        let values = timeline.iter().map(|slot| count(slot) as f64 / SLOT.as_secs_f64()).collect();
        Curve { name, colour, values }
    };
    [
        curve("faulty servers", WEAK, |slot| slot.excused),
        curve("healthy servers", STRONG, |slot| slot.refused),
    ]
}

fn panel(area: &Area<'_>, unit: &str, curves: &[Curve; 2], marks: &[Mark]) -> Result<()> {
    let end = curves[0].values.len() as f64 * SLOT.as_secs_f64();
    let highest = curves.iter().flat_map(|curve| &curve.values).fold(1.0, |a, b| b.max(a));
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .margin_right(150)
        .x_label_area_size(40)
        .y_label_area_size(80)
        .build_cartesian_2d(0.0..end, 0.0..highest * 1.3)?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).label_style((FONT, 15)).x_desc("seconds").y_desc(unit).draw()?;

    for (mark, row) in marks.iter().zip((0..ROWS).cycle()) {
        let left = mark.at.as_secs_f64();
        let bottom = highest * (1.08 + 0.035 * row as f64);
        let right = left + mark.lasts.as_secs_f64().max(end / 400.0);
        let corners = [(left, bottom), (right, bottom + highest * 0.025)];
        chart.draw_series([Rectangle::new(corners, mark.colour.filled())])?;
    }
    for curve in curves {
        let times = (0..).map(|slot| (f64::from(slot) + 0.5) * SLOT.as_secs_f64());
        chart.draw_series(LineSeries::new(times.zip(curve.values.clone()), curve.colour))?;
    }
    legend(area, curves, marks)
}

fn legend(area: &Area<'_>, curves: &[Curve], marks: &[Mark]) -> Result<()> {
    let mut keys: Vec<_> = marks.iter().map(|mark| (mark.name, mark.colour)).collect();
    keys.sort_by_key(|(name, _)| *name);
    keys.dedup();
    keys.extend(curves.iter().rev().map(|curve| (curve.name, curve.colour)));
    let left = WIDTH as i32 - 140;
    for ((name, colour), top) in keys.into_iter().zip((15..).step_by(20)) {
        area.draw(&Rectangle::new([(left, top + 3), (left + 16, top + 7)], colour.filled()))?;
        area.draw(&Text::new(name, (left + 22, top), (FONT, 15)))?;
    }
    Ok(())
}
