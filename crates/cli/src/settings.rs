//! Gives every flag a variable and a key in the config file, so that no command can forget to.
//!
//! The file's values are added to the command line, and so are parsed and checked exactly as flags
//! are. They are also the flags' defaults, so that `--help` shows them.

use std::env;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::builder::BoolishValueParser;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::{Table, Value};

/// Names the config file, as `--config` does.
pub(crate) const CONFIG_VARIABLE: &str = "INFORCE_CONFIG";

/// Parses the command line, the variables and the config file. It exits on bad usage.
pub(crate) fn parse(grammar: Command) -> Result<ArgMatches> {
    let Some(path) = config_path() else {
        return matches(extend(grammar, &Table::new()), env::args_os().collect());
    };
    let read = || {
        let file: Table = inforce_files::read_text(&path)?.parse()?;
        reject_unknown_keys(&grammar, &file)?;
        anyhow::Ok(file)
    };
    let file = read().with_context(|| path.display().to_string())?;
    let grammar = extend(grammar, &file);
    let mut line = Vec::from_iter(env::args_os());
    if let Ok(given) = grammar.clone().ignore_errors(true).try_get_matches() {
        let end = line.iter().position(|arg| arg == "--").unwrap_or(line.len());
        line.splice(end..end, as_flags(&grammar, &given, &file));
    }
    matches(grammar, line)
}

fn matches(grammar: Command, line: Vec<OsString>) -> Result<ArgMatches> {
    let is_only_help = is_only_help(&grammar, &Vec::from_iter(env::args_os().skip(1)));
    let could_be_name = is_only_help && is_whole_with_name(grammar.clone(), &line);
    match grammar.try_get_matches_from(line) {
        Ok(matches) => Ok(matches),
        // Help exits with 0, which a script that passed on the name `-h` would take for "allowed".
        Err(error) if error.kind() == ErrorKind::DisplayHelp && !is_only_help => {
            bail!(
                "ask for help with no other arguments, or put `--` before names that start with -"
            )
        }
        Err(error) if error.kind() == ErrorKind::DisplayHelp && could_be_name => {
            error.print()?;
            bail!("that was help, and nothing was done: put `--` before names that start with -")
        }
        Err(error) => error.exit(),
    }
}

/// Whether `line` would be a whole command to a cluster, were its request for help a name.
fn is_whole_with_name(grammar: Command, line: &[OsString]) -> bool {
    let (help, others): (Vec<_>, Vec<_>) =
        line.iter().cloned().partition(|it| it == "-h" || it == "--help");
    let line = others.into_iter().chain(["--".into()]).chain(help);
    let Ok(whole) = grammar.try_get_matches_from(line) else { return false };
    let commands = std::iter::successors(Some(&whole), |it| Some(it.subcommand()?.1));
    let is_given = |id| commands.clone().any(|it| it.try_contains_id(id).is_ok_and(|it| it));
    ["cluster", "urls"].into_iter().any(is_given)
}

/// Whether `args` name a command and ask for its help, and do nothing else.
fn is_only_help(command: &Command, args: &[OsString]) -> bool {
    match args {
        [flag] if flag == "-h" || flag == "--help" => true,
        [first, ..] if first == "help" => command.has_subcommands(),
        [first, rest @ ..] => {
            command.find_subcommand(first).is_some_and(|it| is_only_help(it, rest))
        }
        [] => false,
    }
}

/// The settings that nothing `given` overrides. A mere default would neither satisfy a flag that
/// requires another, nor require one itself.
fn as_flags(command: &Command, given: &ArgMatches, settings: &Table) -> Vec<OsString> {
    if let Some((name, given)) = given.subcommand()
        && let Some(subcommand) = command.find_subcommand(name)
    {
        return as_flags(subcommand, given, &inherit(settings, name));
    }
    let mut flags = Vec::new();
    for arg in command.get_arguments() {
        let id = arg.get_id().as_str();
        let is_set = |name: &&str| settings.get(*name).is_some_and(|it| !it.is_table());
        let Some(name) = arg.get_long().filter(is_set) else { continue };
        if given.value_source(id) != Some(ValueSource::DefaultValue) {
            continue;
        }
        if matches!(arg.get_action(), ArgAction::SetTrue) {
            flags.extend(given.get_flag(id).then(|| format!("--{name}")));
        } else {
            let values = arg.get_default_values().iter();
            flags.extend(values.map(|value| format!("--{name}={}", value.display())));
        }
    }
    flags.into_iter().map(Into::into).collect()
}

/// The nodes' URLs that the config file now gives to `subcommand`, if it is sound and gives any.
pub(crate) fn urls_on_file(grammar: &Command, subcommand: &str) -> Option<Vec<String>> {
    let path = config_path().filter(|it| it.is_file())?;
    let file: Table = inforce_files::read_text(&path).ok()?.parse().ok()?;
    reject_unknown_keys(grammar, &file).ok()?;
    let value = inherit(&file, subcommand).remove("url")?;
    let values = value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice);
    let urls = values.iter().filter_map(Value::as_str).flat_map(|it| it.split(','));
    Some(Vec::from_iter(urls.map(str::to_owned))).filter(|it| !it.is_empty())
}

/// Found by hand, because the file has to be read before the command line can be parsed.
fn config_path() -> Option<PathBuf> {
    let args: Vec<OsString> = env::args_os().take_while(|arg| arg != "--").collect();
    let apart = args.iter().skip_while(|arg| *arg != "--config").nth(1).cloned();
    let joined =
        args.iter().find_map(|arg| arg.to_str()?.strip_prefix("--config=")).map(Into::into);
    apart.or(joined).or_else(|| env::var_os(CONFIG_VARIABLE)).map(PathBuf::from)
}

fn extend(command: Command, settings: &Table) -> Command {
    command.mut_args(|arg| extend_flag(arg, settings)).mut_subcommands(|subcommand| {
        let inherited = inherit(settings, subcommand.get_name());
        extend(subcommand, &inherited)
    })
}

fn inherit(settings: &Table, subcommand: &str) -> Table {
    let mut inherited = settings.clone();
    inherited.retain(|_, value| !value.is_table());
    if let Some(Value::Table(own)) = settings.get(subcommand) {
        inherited.extend(own.clone());
    }
    inherited
}

fn extend_flag(mut arg: Arg, settings: &Table) -> Arg {
    let Some(name) = arg.get_long().map(str::to_owned) else { return arg };
    if arg.get_env().is_none() {
        arg = arg.env(format!("INFORCE_{}", name.to_uppercase().replace('-', "_")));
    }
    if matches!(arg.get_action(), ArgAction::SetTrue) {
        arg = arg.value_parser(BoolishValueParser::new());
    }
    let values = match settings.get(&name) {
        None | Some(Value::Table(_)) => return arg.hide_env(true),
        Some(Value::Array(values)) => values.as_slice(),
        Some(value) => std::slice::from_ref(value),
    };
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    arg.hide_env(true).required(false).default_values(values.iter().map(text))
}

/// A misspelt key must not pass for a setting that took effect.
fn reject_unknown_keys(command: &Command, settings: &Table) -> Result<()> {
    for (key, value) in settings {
        match (value, command.find_subcommand(key)) {
            (Value::Table(own), Some(subcommand)) => reject_unknown_keys(subcommand, own)?,
            (Value::Table(_), None) => bail!("[{key}] is no command of `{command}`"),
            _ if has_flag(command, key) => {}
            _ => bail!("`{key}` is no flag of `{command}`; keys are spelt as in --help"),
        }
    }
    Ok(())
}

fn has_flag(command: &Command, name: &str) -> bool {
    command.get_arguments().any(|arg| arg.get_long() == Some(name))
        || command.get_subcommands().any(|subcommand| has_flag(subcommand, name))
}
