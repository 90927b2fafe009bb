//! The formats of the trail's records, held to their golden file. The node's has a whole segment.

use inforce_api::ApiToken;
use inforce_golden::Golden;
use inforce_ledger::Implied;

use crate::SegmentMeta;
use crate::record::Record;

#[test]
fn records() {
    Golden::default()
        .shape::<(Record, Implied<&str>, ApiToken)>("a record")
        .shape::<SegmentMeta>("a segment's place in the chain")
        .check("audit");
}
