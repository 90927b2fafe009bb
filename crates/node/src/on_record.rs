//! Has the log note whether an agent may have sessions open (L8).

use inforce_link::Certificate;
use inforce_protocol::{AgentId, CacheName, HoldsStatement, Position, Recorded, Version};
use inforce_state::command::Command;

use crate::write::{Writer, refuse_if_retired, wait_until_in_force};

/// Answers the holder of `certificate`, who speaks this `version`.
pub(crate) async fn answer(
    writer: &Writer,
    certificate: &Certificate,
    version: Version,
    statement: HoldsStatement,
) -> Recorded {
    // N4: until then, the node may not even know the cluster's version.
    if !writer.leases.is_granting() || writer.leases.origin() != statement.origin {
        return Recorded::Failed("this node is starting, or has another history".to_owned());
    }
    if writer.credentials.cluster_version() < Version::FOURTH {
        return Recorded::NotKept;
    }
    let position = match note(writer, certificate, statement).await {
        Ok(position) => position,
        Err(why) => return Recorded::Failed(why.to_string()),
    };
    let record = writer.leases.on_record();
    let latest = certificate.holder.server().and_then(|it| record.latest(it, statement.agent));
    match latest.map(|(stint, _)| stint).filter(|&it| it > statement.stint) {
        Some(later) if version >= Version::FIFTH => Recorded::Passed(later),
        Some(later) if statement.stint.is_on_record() && !later.is_on_record() => {
            Recorded::Failed("the log has taken this agent off the record since".to_owned())
        }
        _ => Recorded::At(position),
    }
}

/// The same, unless the agent is on a roll. Its successor then runs on a copy of its disk (L9).
pub(crate) async fn answer_unless_heard(
    writer: &Writer,
    certificate: &Certificate,
    statement: HoldsStatement,
) -> Recorded {
    let is_it = |(_, agent): (CacheName, AgentId)| agent == statement.agent;
    let Writer { leases, .. } = writer;
    match leases.on_record().agents().any(is_it) && !leases.missing().into_iter().any(is_it) {
        true => Recorded::Heard,
        false => answer(writer, certificate, Version::FIFTH, statement).await,
    }
}

async fn note(
    Writer { leases, log, .. }: &Writer,
    certificate: &Certificate,
    HoldsStatement { agent, stint, .. }: HoldsStatement,
) -> Result<Position, Box<dyn std::error::Error + Send + Sync>> {
    refuse_if_retired(leases)?;
    let server = certificate.holder.server().ok_or("only a server has sessions")?;
    let record = leases.on_record();
    // A server that has lost its leave to have holds may still take its last agent off the record.
    if !certificate.may_hold && !record.agents().any(|it| it == (server, agent)) {
        return match stint.is_on_record() {
            true => Err("this server may not have holds".into()),
            false => Ok(Position::ZERO),
        };
    }
    let position = match record.noted_at(server, agent, stint) {
        Some(position) => position,
        None if stint.is_on_record() && !record.has_room_for(server) => {
            return Err("too many agents of this name are on record".into());
        }
        None => log.propose(Command::Holds { server, agent, stint }.encode()).await?.0,
    };
    // Its cache leaves the rolls next, and no write that is yet to return may take it for missing.
    if !stint.is_on_record() {
        wait_until_in_force(leases, position).await?;
    }
    Ok(position)
}
