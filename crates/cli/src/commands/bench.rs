//! `inforce bench`, whose work is done by the crate of that name.

use std::process::ExitCode;

use anyhow::Result;
use inforce_bench::{Args, Format};

use crate::output::Output;

pub(crate) fn run(args: &Args, output: Output) -> Result<ExitCode> {
    let format = match output {
        Output::Text => Format::Text,
        Output::Json => Format::Json,
    };
    inforce_bench::run(args, format)
}
