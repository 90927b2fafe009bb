//! The small made-up hospital that `up --demo` starts with.

use anyhow::Result;
use inforce_api::{Change, Grant, Name, StoreName, Timestamp, WriteRequest};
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

/// The firm that there is to suspend.
pub(super) const FIRM: &str = "group/northwind-staffing";

/// Holds every team, and the firm.
const CLINICIANS: &str = "group/clinicians";

/// The store of the rules that grants cannot state. A patient's reader treats them, is a clinician
/// and is not blocked by them. A sensitive chart's reader must be cleared for it as well.
pub(super) const STORE: &str = "hospital";
const MODEL: &str = include_str!("model.json");

/// The first ward's first patient has blocked one of its nurses, and has a sensitive chart.
const FIRST_PATIENT: usize = 17;
const BLOCKED: usize = WARDS.len();

/// Unlike the rest of the [`founding`], which it precedes, this cannot be sent twice.
pub(super) fn new_store() -> Result<WriteRequest> {
    let create = Change::CreateStore { name: store(), id: None, allow_same_name: false };
    request("Rules for patients' records", vec![create])
}

/// The requests that make the hospital, as its administrators might have sent them.
pub(super) fn founding() -> Result<[WriteRequest; 9]> {
    let model = Change::WriteModel { store: store(), definition: MODEL.parse()?, id: None };
    let binding =
        Change::BindGroups { store: store(), relation: Some(name("member")), groups: None };
    let block = tuple(&user(BLOCKED), "blocked_by", &patient(0));
    let ana_leads = Grant::new(&person(0), "lead", &ward(0))?.grant();
    Ok([
        request("As agreed with the privacy officer", vec![model])?,
        request("Teams and firms come from the directory", vec![binding])?,
        request("Clinical roles, as agreed with the medical director", roles())?,
        request("Wards and their patients' charts", wards())?,
        request("Staff list from human resources", staff())?,
        request("Agency contract for the winter", firm())?,
        request("New charge nurse", vec![ana_leads])?,
        request("Admissions", patients())?,
        request("The patient's own request: the nurse is a neighbour", vec![block])?,
    ])
}

/// A check in the [`STORE`] that only a patient's block denies.
pub(super) fn blocked_nurse() -> String {
    format!("{} reader {}", user(BLOCKED), patient(0))
}

/// A check that is allowed until the firm is suspended.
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
        let team = format!("group/{}-{role}s", WARDS[number % WARDS.len()]);
        let duty = grant(&team, role, &ward(number), None);
        [join(&person(number), &team), join(&team, CLINICIANS), duty]
    };
    (0..STAFF).flat_map(one).collect()
}

fn firm() -> Vec<Change> {
    let spring = Some(Timestamp::now() + SignedDuration::from_hours(90 * 24));
    let one = |number| {
        let team = ["group/northwind-days", "group/northwind-nights"][number % 2];
        let person = person(number);
        [join(&person, team), join(team, FIRM), grant(&person, "nurse", &ward(number), spring)]
    };
    let contractors = (STAFF..STAFF + CONTRACTORS).flat_map(one);
    contractors.chain([grant(FIRM, "read", "handbook", spring), join(FIRM, CLINICIANS)]).collect()
}

/// Each ward has one, whom its nurses, a doctor and a contractor treat.
fn patients() -> Vec<Change> {
    let doctor = |ward| user(STAFF - WARDS.len() + ward);
    let one = |ward| {
        let patient = patient(ward);
        let chart = format!("chart:{}-general", FIRST_PATIENT + ward);
        [
            tuple("hospital:larkspur", "hospital", &patient),
            tuple(&format!("group:{}-nurses#member", WARDS[ward]), "treats", &patient),
            tuple(&doctor(ward), "treats", &patient),
            tuple(&user(STAFF + ward), "treats", &patient),
            tuple(&patient, "patient", &chart),
        ]
    };
    let sensitive = format!("chart:{FIRST_PATIENT}-psychiatry");
    let others = [
        tuple("group:clinicians#member", "clinician", "hospital:larkspur"),
        tuple(&patient(0), "patient", &sensitive),
        tuple("user:*", "sensitive", &sensitive),
        tuple(&doctor(0), "cleared", &sensitive),
    ];
    (0..WARDS.len()).flat_map(one).chain(others).collect()
}

fn patient(ward: usize) -> String {
    format!("patient:{}", FIRST_PATIENT + ward)
}

fn user(number: usize) -> String {
    format!("user:{}", person(number))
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

fn tuple(user: &str, relation: &str, object: &str) -> Change {
    Change::write_tuple(store(), [user, relation, object].map(name), None)
}

fn store() -> StoreName {
    STORE.parse().expect("the store's name is short and plain")
}

fn request(reason: &str, changes: Vec<Change>) -> Result<WriteRequest> {
    Ok(WriteRequest { reason: Some(reason.parse()?), ..WriteRequest::new(changes) })
}

fn name(text: &str) -> Name {
    Name::new(text).expect("the hospital's names are short and plain")
}
