//! Grants files as people save them, and exports that were cut.

use inforce_api::{Grant, GrantsReader, GrantsWriter};

const CLEAN: &str = "subject,action,resource\nana,read,ward/4\nzoë,read,ward/5\n";

fn read(file: impl AsRef<[u8]>) -> Result<Vec<Grant>, String> {
    GrantsReader::new(file.as_ref()).and_then(Iterator::collect).map_err(|bad| bad.to_string())
}

#[test]
fn a_saved_file_gives_the_grants_of_the_clean_one() {
    let before_zoe = |text: &str| CLEAN.replace("zoë", &format!("{text}zoë"));
    let clean = [("ana", "ward/4"), ("zoë", "ward/5")];
    let clean = clean.map(|(subject, ward)| Grant::new(subject, "read", ward).unwrap());
    for file in [
        CLEAN.trim_end().into(),
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " | "),
        CLEAN.replace(',', ", "),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', "\r\r\n"),
        CLEAN.replace('\n', ",,\r\n"),
        format!("sep=;\n{}", CLEAN.replace(',', ";")),
        format!("\n,,\n{CLEAN},,\n\"\",\"\",\"\"\n  \n"),
        format!("\"{}\"", CLEAN.trim_end().replace(',', "\",\"").replace('\n', "\"\n\"")),
        CLEAN.replace("subject,action,resource", "Subject,ACTION,Resource"),
        CLEAN.replace("ana", "-------,------,--------\nana"),
        before_zoe("subject,action,resource\n"),
        before_zoe(":--,:-:,--:\n"),
        before_zoe("=======,======,========\n"),
        before_zoe("-------+------+--------\n"),
        before_zoe("-,-,-\n"),
        "| subject | action | resource |\n|:--|:-:|-:|\n| ana | read | ward/4 |\n|zoë|read|ward/5|"
            .into(),
        ",subject,action,resource\n0,ana,read,ward/4\n17,zoë,read,ward/5\n".into(),
        "\"\",subject,action,resource\n\"1\",ana,read,ward/4\n\"2\",zoë,read,ward/5\n".into(),
        before_zoe("\u{feff}\"Subject\",\"Action\",\"Resource\"\n"),
        "resource,subject,action\nward/4,ana,read\naction,resource,subject\nread,ward/5,zoë".into(),
    ] {
        assert_eq!(read(&file), Ok(clean.to_vec()), "{file:?}");
    }
}

#[test]
fn a_file_that_needs_a_guess_is_refused_by_line_and_cause() {
    for (file, message) in [
        (CLEAN.replace("ana,", "ana, "), "line 2: action: \" read\" has a space"),
        (CLEAN.replace("zoë", "zoë\u{a0}"), "line 3: subject: \"zoë\\u{a0}\" has a space"),
        (CLEAN.replace("zoë", "\u{feff}zoë").replace('\n', "\r"), "line 3: subject:"),
        (CLEAN.replace("5\n", "5\u{1a}"), "line 3: resource: \"ward/5\\u{1a}\" has a control"),
        (
            CLEAN.replace('ë', "\u{fffd}"),
            "line 3: subject: \"zo\u{fffd}\" has a control or damaged",
        ),
        (CLEAN.replace("resource", "resource,until"), "line 1: the column \"until\""),
        (CLEAN.replace("resource", "resource,subject"), "line 1: the column \"subject\""),
        (CLEAN.replace("ward/5", "ward/5,2020"), "line 3: a row must have exactly 3"),
        (CLEAN.replace("zoë", "#N/A"), "line 3: subject: \"#N/A\" stands for a missing value"),
        (CLEAN.replace("ward/4", "NULL"), "line 2: resource: \"NULL\" stands for a missing"),
        (CLEAN.replace("ana,read", "ana,\\N"), "line 2: action: \"\\\\N\" stands for a missing"),
        (
            ",subject,action,resource\nleft,ana,read,ward/4".into(),
            "line 2: a row must have exactly 3 fields, and \"left\" is under no header",
        ),
        ("subject,action,resource,\nana,read,ward/4,0".into(), "line 2: a row must have exactly 3"),
        (CLEAN.replace("ana", "`ana`"), "line 2: subject: \"`ana`\" has Markdown's marks"),
        (CLEAN.replace("ana", "**ana**"), "line 2: subject: \"**ana**\" has Markdown's marks"),
        (CLEAN.replace("ana", "a\\_b"), "line 2: subject: \"a\\\\_b\" has Markdown's marks"),
        (format!("Night shift\n{CLEAN}"), "line 1: the header must be"),
        (format!("reported_{CLEAN}"), "line 1: it is a report"),
        (format!("{CLEAN}reported_{CLEAN}"), "line 4: it is a report"),
    ] {
        let error = read(&file).unwrap_err();
        assert!(error.starts_with(message), "{file:?}: {error}");
    }
}

#[test]
fn an_export_that_is_cut_anywhere_grants_nothing() {
    let rows = [
        ["ana", "read", "ward/41"],
        ["subject", "action", "resource"],
        [" ", " ", " "],
        ["bo", "read", "two\n\nlines"],
    ];
    let mut export = GrantsWriter::export(Vec::new());
    rows.iter().for_each(|[s, a, r]| export.write(s, a, r).unwrap());
    let export = export.finish().unwrap();
    assert_eq!(read(&export).unwrap(), rows.map(|[s, a, r]| Grant::new(s, a, r).unwrap()));
    assert_eq!(read(export.repeat(2)).unwrap().len(), 2 * rows.len());
    for length in 0..export.len() {
        assert!(read(&export[..length]).is_err(), "cut at {length}");
        let joined = [&export[..length], &export].concat();
        assert!(length == 0 || read(joined).is_err(), "cut at {length}, and joined to another");
    }
}

#[test]
fn a_name_that_looks_like_a_missing_value_is_read_if_it_is_quoted_or_exported() {
    let grants = ["NULL", "#N/A"].map(|it| Grant::new(it, "read", "ward/4").unwrap());
    let mut file = GrantsWriter::new(Vec::new());
    grants.iter().for_each(|it| file.write(&it.subject, &it.action, &it.resource).unwrap());
    assert_eq!(read(file.finish().unwrap()).unwrap(), grants);
    let unquoted = "\"subject\",action,resource\nNULL,read,ward/4\n#N/A,read,ward/4\n\n";
    assert_eq!(read(unquoted).unwrap(), grants);
}
