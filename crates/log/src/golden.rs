//! The formats of Raft's messages and files, held to their golden file.

use inforce_golden::Golden;

use crate::disk::{Header, Listing, Stored, Watermark};
use crate::net::message::{Reply, Request};
use crate::poison::marker::Note;
use crate::types::{LogId, Vote};

#[test]
fn messages_and_files() {
    Golden::default()
        .shape::<(Request, Reply)>("a link between nodes, or from an operator")
        .shape::<(LogId, Stored, Vote)>("the write-ahead log")
        .shape::<Header>("the start of a snapshot or a backup")
        .shape::<Vec<Listing>>("a snapshot's attachments")
        .shape::<Watermark>("the watermark")
        .shape::<Note>("the note of a crash")
        .check("log");
}
