//! The small made-up hospital that `up --demo` starts with.

use anyhow::Result;
use inforce_api::{Change, Grant, Name, Timestamp, WriteRequest};
use jiff::SignedDuration;

const WARDS: [&str; 6] =
    ["cardiology", "emergency", "maternity", "neurology", "oncology", "paediatrics"];

const GIVEN_NAMES: [&str; 19] = [
    "ana", "bo", "chloe", "dev", "elena", "farid", "grace", "hugo", "ines", "jonas", "kai", "lena",
    "mei", "noor", "omar", "priya", "rosa", "sam", "tomas",
];

const FAMILY_NAMES: [&str; 13] = [
    "ruiz",
    "okafor",
    "lindqvist",
    "patel",
    "moreau",
    "haddad",
    "tanaka",
    "novak",
    "byrne",
    "silva",
    "weber",
    "adeyemi",
    "kowalski",
];

const CHARTS_PER_WARD: usize = 12;

/// The first people are the hospital's own, and the rest come from the firm.
const STAFF: usize = 120;
const CONTRACTORS: usize = 34;

/// The firm that there is to offboard.
pub(super) const FIRM: &str = "northwind-staffing";

/// The requests that make the hospital, as its administrators might have sent them.
pub(super) fn founding() -> Result<[WriteRequest; 5]> {
    let ana_leads = Grant::new(&person(0), "lead", &ward(0))?.grant();
    Ok([
        request("Clinical roles, as agreed with the medical director", roles())?,
        request("Wards and their patients' charts", wards())?,
        request("Staff list from human resources", staff())?,
        request("Agency contract for the winter", firm())?,
        request("New charge nurse", vec![ana_leads])?,
    ])
}

/// A check that is allowed until the firm is offboarded.
pub(super) fn contractor_at_work() -> Result<Grant> {
    Ok(Grant::new(&person(STAFF), "read", &chart(STAFF % WARDS.len(), 0))?)
}

/// The cover of one shift ends, and that of the next begins.
pub(super) fn handover(shift: usize) -> Result<WriteRequest> {
    let cover = |shift| Grant::new(&person(shift % STAFF), "nurse", &ward(shift + 1));
    request("Shift handover", vec![cover(shift)?.revoke(), cover(shift + 1)?.grant()])
}

fn roles() -> Vec<Change> {
    let role = |role, actions: &[&str]| Change::DefineRole {
        role: name(role),
        actions: actions.iter().copied().map(name).collect(),
    };
    vec![role("nurse", &["read", "annotate"]), role("doctor", &["nurse", "prescribe"])]
}

fn wards() -> Vec<Change> {
    let under = |resource: &str, parent: &str| Change::SetParent {
        resource: name(resource),
        parent: name(parent),
    };
    let one = |number| {
        let charts = (0..CHARTS_PER_WARD).map(move |bed| under(&chart(number, bed), &ward(number)));
        charts.chain([under(&ward(number), "hospital")])
    };
    (0..WARDS.len()).flat_map(one).collect()
}

fn staff() -> Vec<Change> {
    let one = |number: usize| {
        let role = if number < STAFF * 3 / 4 { "nurse" } else { "doctor" };
        let team = format!("{}-{role}s", WARDS[number % WARDS.len()]);
        [join(&person(number), &team), grant(&team, role, &ward(number), None)]
    };
    (0..STAFF).flat_map(one).collect()
}

fn firm() -> Vec<Change> {
    let spring = Some(Timestamp::now() + SignedDuration::from_hours(90 * 24));
    let one = |number| {
        let team = ["northwind-days", "northwind-nights"][number % 2];
        let person = person(number);
        [join(&person, team), join(team, FIRM), grant(&person, "nurse", &ward(number), spring)]
    };
    let contractors = (STAFF..STAFF + CONTRACTORS).flat_map(one);
    contractors.chain([grant(FIRM, "read", "handbook", spring)]).collect()
}

/// The lists' lengths have no common factor, so no two of the people share a name.
fn person(number: usize) -> String {
    let given = GIVEN_NAMES[number % GIVEN_NAMES.len()];
    format!("{given}.{}", FAMILY_NAMES[number % FAMILY_NAMES.len()])
}

fn ward(number: usize) -> String {
    format!("ward/{}", WARDS[number % WARDS.len()])
}

fn chart(ward: usize, bed: usize) -> String {
    format!("chart/{}{:03}", ward + 1, bed + 1)
}

fn join(subject: &str, group: &str) -> Change {
    Change::Join { subject: name(subject), group: name(group) }
}

fn grant(subject: &str, action: &str, resource: &str, expires_at: Option<Timestamp>) -> Change {
    let [subject, action, resource] = [subject, action, resource].map(name);
    Change::Grant { subject, action, resource, expires_at }
}

fn request(reason: &str, changes: Vec<Change>) -> Result<WriteRequest> {
    Ok(WriteRequest { reason: Some(reason.parse()?), ..WriteRequest::new(changes) })
}

fn name(text: &str) -> Name {
    Name::new(text).expect("the hospital's names are short and plain")
}
