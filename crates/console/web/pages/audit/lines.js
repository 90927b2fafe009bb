// An entry of the trail as sentences. Each is an array of words and of names, which a `style`
// turns into links for the page, or quoted text for a file.

import { joined } from "../../ui/dom.js";
import { count } from "../../ui/format.js";
import { objectOf } from "../../ui/tuple.js";

/** What the administrator asked for. */
export function asked({ changes, administration }, style) {
  return administration
    ? [administered(administration, style)]
    : changes.map((it) => changed(it, style));
}

/** What really came and went, where that is not just what was asked for. */
export function effects(entry, style) {
  const line = ({ added, fact, names }) => {
    const verb = `${added ? "Added" : "Removed"} ${fact}: `;
    if (fact === "tuple" || fact === "tombstone") return [verb, stored(names, style)];
    const shown = names.map((name, index) => style[NAMES_OF[fact]?.[index] ?? "text"](name));
    return [verb, joined(shown, " ")];
  };
  const omitted = entry.effects_omitted;
  const rest = omitted ? [[`And ${count(omitted, "more effect")}`]] : [];
  return [...(entry.effects ?? []).map(line), ...rest];
}

/** An effect names a tuple's ends as subjects, and the rest as `STORE:patient#treats@group#member`. */
function stored([user, label, object], style) {
  const [, store, type, relation, userType, userset = ""] = label.match(LABEL);
  const ends = { user: objectOf(userType, user) + userset, object: objectOf(type, object) };
  // The tuples that bound stores share are in no store of their own.
  const own = store !== "directory" && store;
  const where = own ? style.store(own) : "every bound store";
  return [spelled({ store: own, relation, ...ends }, style), " in ", where];
}

const LABEL = /^(.*?):(.*?)#(.*?)@([^#:]*)(?::\*)?(#.*)?$/;

function spelled({ store, user, relation, object, condition }, { end, action, text }) {
  const terms = condition ? [" if ", text(condition.name)] : [];
  return [end(store, user), " ", action(relation), " ", end(store, object), terms];
}

/** Who issued an API token, and who issued theirs. */
export const issuers = (token) => token.issued_by.join(" via ");

const NAMES_OF = {
  grant: ["subject", "action", "resource"],
  membership: ["subject", "subject"],
  suspension: ["subject"],
  role: ["action", "action"],
  parent: ["resource", "resource"],
};

function changed(it, style) {
  const { subject, action, resource, store, text, time } = style;
  const access = () => [action(it.action), " on ", resource(it.resource)];
  const until = it.expires_at ? [" until ", time(it.expires_at)] : [];
  const adding = it.tombstone ? "Leave a tombstone for " : "Add ";
  const sentences = {
    grant: () => ["Grant ", access(), " to ", subject(it.subject), until],
    revoke: () => ["Revoke ", access(), " from ", subject(it.subject)],
    revoke_all: () => ["Revoke everything from ", subject(it.subject)],
    suspend: () => ["Suspend ", subject(it.subject)],
    resume: () => ["Resume ", subject(it.subject)],
    join: () => ["Add ", subject(it.subject), " to ", subject(it.group)],
    leave: () => ["Remove ", subject(it.subject), " from ", subject(it.group)],
    define_role: () => ["Define ", action(it.role), " as ", joined(it.actions.map(action), " ")],
    set_parent: () => ["Put ", resource(it.resource), " under ", resource(it.parent)],
    unset_parent: () => ["Take ", resource(it.resource), " out of ", resource(it.parent)],
    create_store: () => ["Create the store ", text(it.name)],
    delete_store: () => ["Delete the store ", text(it.store)],
    write_model: () => ["Write a new model for ", store(it.store)],
    retire_model: () => [`Retire the model ${it.model} of `, store(it.store)],
    roll_back_model: () => [`Roll back the model ${it.model} of `, store(it.store)],
    bind_groups: () =>
      it.relation
        ? ["Follow the directory's groups as ", action(it.relation), " in ", store(it.store)]
        : ["Stop following the directory's groups in ", store(it.store)],
    supply: () => ["Take ", action(it.relation), " from each check in ", store(it.store)],
    unsupply: () => ["Keep ", action(it.relation), " in ", store(it.store), " again"],
    close_store: () => ["Close ", store(it.store), " until it has been filled"],
    open_store: () => ["Open ", store(it.store)],
    claim_source: () => [
      "Let the source ",
      text(it.source),
      " own ",
      text(it.relations.join(", ")),
    ],
    advance_source: () => ["Follow the source ", text(it.source), " to ", text(it.lsn)],
    drop_source: () => ["Drop the source ", text(it.source)],
    add_people: () => ["Ignore case in whatever denies ", text(it.users.join(", "))],
    write_tuple: () => [adding, spelled(it, style), " in ", store(it.store), until],
    delete_tuple: () => ["Delete ", spelled(it, style), " in ", store(it.store)],
  };
  return sentences[it.op]();
}

function administered(action, { text, resource, time }) {
  const { rights, issue_token: issued, trim, roster, backup } = action;
  if (action.skip) {
    const lost = action.skip.maybe_acknowledged ? ", and may have been acknowledged or used" : "";
    return [`Skip this entry, which crashed the nodes${lost}`];
  }
  if (action.excuse) {
    const members = text(action.excuse.members.join(" and "));
    const founder = text(action.excuse.founder);
    return ["Excuse ", members, ", and lose any change that ", founder, " lacked"];
  }
  if (action.restore) return ["Restore the cluster, and hold it"];
  if (action.release) return ["Release the cluster, so that servers answer again"];
  if (action.seal) return ["Seal the cluster against every further change"];
  if (action.amend) return ["Replace the histories ", text(action.amend.replaces.join(", "))];
  if (action.review) {
    const found = action.review.unjustified ? "unjustified" : "justified";
    return [`Review the emergency access at position ${action.review.position}: ${found}`];
  }
  if (action.break_glass) {
    const { action: what, resource: where, seconds, store, via } = action.break_glass;
    const access = [text(what), " on ", resource(where)];
    if (store) access.push(" in ", text(store));
    if (via) access.push(", as ", text(via));
    return ["Break the glass: ", ...access, ` for ${Math.ceil(seconds / 60)} min`];
  }
  if (backup) return ["Back up the cluster"];
  if (action.revoke_certificate) {
    return ["Revoke a certificate of ", text(action.revoke_certificate.holder)];
  }
  if (action.issue_enrolment_tokens) {
    const { servers, expires_at: until } = action.issue_enrolment_tokens;
    const whom = servers.length === 1 ? text(servers[0]) : `${servers.length} servers`;
    return ["Issue enrolment tokens for ", whom, " until ", time(until)];
  }
  if (action.enrol) return ["Enrol with a token"];
  if (action.renew_certificate) return ["Renew the server's certificate"];
  if (action.set_ceiling) return [`Set the ceiling to ${action.set_ceiling.bytes / 1e6} MB`];
  if (action.set_scope) {
    const { servers, relays, scope } = action.set_scope;
    const list = (names) =>
      joined(
        names.map((name) => [text(name)]),
        ", ",
      );
    const held = scope
      ? ["only ", list([...scope.stores, ...(scope.grants ? ["plain grants"] : [])])]
      : "everything";
    return ["Have ", list([...servers, ...relays]), " hold ", held];
  }
  if (action.strike_off) return ["Strike off the missing server ", text(action.strike_off.server)];
  if (action.revoke_server) return ["Revoke the server ", text(action.revoke_server.server)];
  if (roster) {
    const added = roster.add ? [["add ", text(roster.add.name)]] : [];
    const removed = roster.remove ? [["remove ", text(roster.remove)]] : [];
    return ["Change the roster: ", joined([...added, ...removed], ", ")];
  }
  if (trim) return ["Trim the trail before ", time(trim.before)];
  if (issued) return ["Issue a token to ", text(issued.name), " until ", time(issued.expires_at)];
  const { amend, appoint = amend, dismiss, revoke_token: revoked } = rights;
  if (dismiss) return ["Dismiss ", text(dismiss.name)];
  if (revoked) return [`Revoke token ${revoked.id} of `, text(revoked.name)];
  const names = ["read", "change", "operate", "provision"];
  const whole = names.filter((right) => appoint.rights[right]);
  const scoped = appoint.rights.change_under.map((scope) => ["change under ", resource(scope)]);
  const owned = (appoint.rights.own_stores ?? []).map((store) => ["own the store ", text(store)]);
  const { directory } = appoint;
  const who = directory?.user ? ["the user ", text(directory.user)] : "outside the directory";
  const named = [text(appoint.name), directory ? [" (", who, ")"] : []];
  return ["Appoint ", named, " to ", joined([...whole, ...scoped, ...owned], ", ")];
}
