//! `inforce check`: a worker that answers one check, or a stream of them.

use std::io::{self, BufRead, Read};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use inforce_api::{Check, CheckRequest, ContextualTuple, Grant, Links, Name, StoreName, Ulid};
use inforce_protocol::{LeaseLength, NodeAddress};
use inforce_worker::{
    Cache, CheckError, ClockSetting, Decision, Demand, Fallback, Position, PrivateCache,
    PrivateConfig, Question, Scope, Token, Wait,
};
use serde::Serialize;

use crate::connection;
use crate::failure::{BadInput, TRY_AGAIN};
use crate::output::{Output, word};
use crate::site::SiteFlags;
use crate::times::lease_length;

const DENIED: u8 = 1;
pub(super) const NO_ANSWER: u8 = 2;

const PRIVATE: &str = "Where there is no agent";

/// Three names of the greatest length fit, even with every byte escaped. A context shares the room.
const MAX_LINE_BYTES: u64 = 32 << 10;

/// Ask a server's cache whether a subject may do an action to a resource
///
/// Exits with 0 if allowed, 1 if denied, 2 for bad usage or a question that its model cannot
/// answer, and 75 if the cache refuses because it cannot prove that it is current.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  inforce check ana read ward/4 --cache /dev/shm/inforce/cache
  inforce check --cache /dev/shm/inforce/cache -- "$user" read "$resource"
  inforce check user:ana can_read chart:17 --store hospital --cache /dev/shm/inforce/cache
  echo '{"subject": "ana", "action": "read", "resource": "ward/4"}' |
    inforce check --stdin --cache /dev/shm/inforce/cache"#)]
pub(crate) struct Args {
    /// Who acts.
    #[arg(required_unless_present = "stdin", conflicts_with = "stdin")]
    subject: Option<Name>,
    /// What they do.
    #[arg(required_unless_present = "stdin")]
    action: Option<Name>,
    /// What they do it to.
    #[arg(required_unless_present = "stdin")]
    resource: Option<Name>,
    /// Ask this store's model instead: a user, a relation and an object.
    #[arg(long)]
    store: Option<StoreName>,
    /// Pin the check to one of the store's models [default: the newest]
    #[arg(long, value_name = "ID", requires = "store")]
    model: Option<Ulid>,
    /// Values for the parameters of the model's conditions, as a JSON object.
    #[arg(long, value_name = "JSON", requires = "store", conflicts_with = "stdin")]
    context: Option<inforce_api::Context>,
    /// A tuple that counts for this check alone: 'USER RELATION OBJECT', or JSON. Repeat it for each.
    #[arg(long = "contextual-tuple", value_name = "TUPLE", value_parser = contextual_tuple)]
    #[arg(requires = "store", conflicts_with = "stdin")]
    contextual_tuples: Vec<ContextualTuple>,
    /// What the resource's row says, such as ward=ward:4, or ward= for none. Repeat it for each.
    #[arg(long = "link", value_name = "[OBJECT#]RELATION=USER", value_parser = inforce_api::parse_link)]
    #[arg(requires = "store", conflicts_with = "stdin")]
    links: Vec<(String, Option<String>)>,
    /// Without --store: a parent that the resource has, besides any stored ones. Repeat it for each.
    #[arg(long = "parent", value_name = "RESOURCE", conflicts_with_all = ["store", "stdin"])]
    parents: Vec<Name>,
    /// The region that this server's agent keeps.
    #[arg(long, value_name = "PATH")]
    cache: Option<PathBuf>,
    /// Read one check a line, in JSON, and answer each at once with a line.
    #[arg(long)]
    stdin: bool,
    /// Refuse unless the answer reflects the write that returned this token.
    #[arg(long, value_name = "TOKEN")]
    at_least: Option<Token>,
    /// Wait this long for the cache to become current before refusing; 0s does not wait [default:
    /// until 1 s after the lease lapsed]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// Record each check in this directory, as JSON lines.
    #[arg(long, value_name = "DIR")]
    decision_log: Option<PathBuf>,
    /// Without --cache: run a private cache in this process, with these credentials.
    #[arg(long, value_name = "DIR", help_heading = PRIVATE)]
    tls: Option<PathBuf>,
    /// Some of the nodes.
    #[arg(long = "node", value_name = "NAME=ADDR", value_delimiter = ',', help_heading = PRIVATE)]
    nodes: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',', help_heading = PRIVATE)]
    routes: Vec<NodeAddress>,
    /// Fix the length of leases [default: it adapts, from 25ms up]
    #[arg(long, value_name = "TIME", value_parser = lease_length, help_heading = PRIVATE)]
    lease: Option<LeaseLength>,
    /// Whether to trust this machine's clock, as for `inforce agent`.
    #[arg(long, value_name = "auto|steady|none", default_value_t, help_heading = PRIVATE)]
    clock: ClockSetting,
    #[command(flatten, next_help_heading = PRIVATE)]
    site: SiteFlags,
    #[command(flatten)]
    neighbours: Neighbours,
}

#[derive(clap::Args)]
#[command(next_help_heading = "When the cache refuses, or there is none")]
pub(super) struct Neighbours {
    /// Another agent to ask: https, except on loopback. Repeat it for each.
    #[arg(long = "fallback", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// A file that holds the bearer token that those agents require.
    #[arg(long = "fallback-token-file", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Trust only these certificate authorities, instead of the system's.
    #[arg(long = "fallback-ca-file", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// The longest that one of those agents may take [default: 250ms]
    #[arg(long = "fallback-timeout", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Allow,
    Deny,
    Refused,
    Error,
}

#[derive(Serialize)]
struct Answer {
    decision: Verdict,
    /// With a refusal or an error, the position of this worker's latest answer.
    position: Position,
    #[serde(flatten)]
    why: Option<Why>,
}

#[derive(Serialize)]
struct Why {
    reason: &'static str,
    detail: String,
    retryable: bool,
}

struct Worker<'a> {
    cache: &'a Cache,
    scope: Option<Scope<'a>>,
    at_least: Option<Token>,
    wait: Option<Duration>,
    answered: Position,
}

pub(crate) fn run(args: Args, output: Output) -> Result<ExitCode> {
    let cache = args.cache.as_ref().map_or_else(Cache::detached, Cache::open);
    let cache = cache.with_decision_log(args.decision_log.clone());
    let cache = args.neighbours.serve(cache).context(BadInput)?;
    match (&args.cache, &args.tls) {
        (None, Some(tls)) if !args.nodes.is_empty() => {
            let tls = tls.clone();
            let nodes = args.nodes.clone();
            let routes = args.routes.clone();
            let site = args.site.clone().site();
            let config = PrivateConfig { tls, nodes, site, routes, lease: args.lease };
            let cache = PrivateCache::serve_with_clock(cache, config, args.clock);
            ask(&*cache.context(BadInput)?, args, output)
        }
        (None, _) if args.neighbours.urls.is_empty() => {
            let hint = "give --cache, --fallback, or --tls and --node for a private cache";
            Err(anyhow!(hint).context(BadInput))
        }
        _ => ask(&cache, args, output),
    }
}

fn contextual_tuple(text: &str) -> Result<ContextualTuple> {
    if text.starts_with('{') {
        return Ok(serde_json::from_str(text)?);
    }
    let names = Vec::from_iter(text.split_whitespace().map(str::to_owned)).try_into();
    let [user, relation, object] = names.ok().context("give a user, a relation and an object")?;
    Ok(ContextualTuple { user, relation, object, condition: None })
}

impl Neighbours {
    pub(super) fn serve(&self, cache: Cache) -> Result<Cache> {
        let token = self.token_file.as_ref().map(connection::read).transpose()?;
        let urls = self.urls.clone();
        let ca_file = self.ca_file.clone();
        let timeout = self.timeout;
        Ok(cache.with_fallback(&Fallback { urls, token, ca_file, timeout })?)
    }
}

fn ask(cache: &Cache, args: Args, output: Output) -> Result<ExitCode> {
    let Args { at_least, wait, .. } = args;
    let scope = args
        .store
        .as_deref()
        .map(|store| Scope { model: args.model.as_deref(), ..Scope::new(store) });
    let mut worker = Worker { cache, scope, at_least, wait, answered: Position::ZERO };
    let (Some(subject), Some(action), Some(resource)) = (args.subject, args.action, args.resource)
    else {
        return worker.serve(questions()?).map(|()| ExitCode::SUCCESS);
    };
    let context = args.context.unwrap_or_default();
    let contextual_tuples = args.contextual_tuples;
    let names = Grant { subject, action, resource }.into();
    let mut links = Links::default();
    args.links.into_iter().for_each(|(relation, user)| links.add(&relation, user));
    let parents = args.parents;
    let answer =
        worker.answer(CheckRequest { context, contextual_tuples, links, parents, ..names });
    let detail = answer.why.as_ref().map(|why| format!(": {}", why.detail)).unwrap_or_default();
    output.confirm(&answer, word(answer.decision) + &detail);
    Ok(match answer.decision {
        Verdict::Allow => ExitCode::SUCCESS,
        Verdict::Deny => DENIED.into(),
        Verdict::Refused => TRY_AGAIN.into(),
        Verdict::Error => NO_ANSWER.into(),
    })
}

/// Standard input, as text. The decoder reads ahead for a byte order mark, and would keep a caller
/// waiting whose first line is short. No mark begins with ASCII, so such input goes without it.
fn questions() -> io::Result<Box<dyn BufRead>> {
    let mut input = io::stdin().lock();
    if input.fill_buf()?.first().is_none_or(u8::is_ascii) {
        return Ok(Box::new(input));
    }
    Ok(Box::new(io::BufReader::new(inforce_files::decoded(input))))
}

impl Worker<'_> {
    /// A bad line gets an answer too, or the caller would match later answers to the wrong checks.
    fn serve(&mut self, mut input: impl BufRead) -> Result<()> {
        let mut line = Vec::new();
        while input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? > 0 {
            let answer = if line.len() as u64 == MAX_LINE_BYTES && !line.ends_with(b"\n") {
                input.skip_until(b'\n')?;
                self.fail(Verdict::Error, "bad_request", "the line is too long")
            } else {
                match serde_json::from_slice(&line) {
                    Ok(request) => self.answer(request),
                    Err(error) => self.fail(Verdict::Error, "bad_request", error),
                }
            };
            Output::Json.show(&answer, "")?;
            line.clear();
        }
        Ok(())
    }

    fn answer(&mut self, request: CheckRequest) -> Answer {
        let wait = request.wait_ms.map(|ms| Duration::from_millis(ms.into())).or(self.wait);
        let wait = wait.map_or(Wait::Grace, Wait::For);
        let demand = Demand { at_least: request.at_least.or(self.at_least), wait };
        let mut check = Check::from(request);
        if let Some(scope) = self.scope.filter(|_| check.store.is_none()) {
            check.store = scope.store.parse().ok();
            check.model = check.model.or_else(|| scope.model?.parse().ok());
        }
        let given = match check.given() {
            Ok(given) => given,
            Err(problem) => return self.fail(Verdict::Error, "bad_request", problem.detail),
        };
        let Check { subject, action, resource, store, model, .. } = &check;
        let scope = Scope::of_request(store.as_deref(), model.as_deref(), &given);
        match self.cache.ask(Question { subject, action, resource, scope }, demand) {
            Ok(Decision { allowed, position, .. }) => {
                self.answered = position;
                let decision = if allowed { Verdict::Allow } else { Verdict::Deny };
                Answer { decision, position, why: None }
            }
            Err(CheckError::NotCurrent(refusal)) => {
                self.fail(Verdict::Refused, refusal.code(), self.cache.explain(refusal))
            }
            Err(CheckError::BadName(error)) => self.fail(Verdict::Error, "bad_request", error),
            Err(CheckError::Unanswerable(why)) => self.fail(Verdict::Error, why.code(), why),
        }
    }

    fn fail(&self, decision: Verdict, reason: &'static str, detail: impl ToString) -> Answer {
        let retryable = matches!(decision, Verdict::Refused);
        let why = Some(Why { reason, detail: detail.to_string(), retryable });
        Answer { decision, position: self.answered, why }
    }
}
