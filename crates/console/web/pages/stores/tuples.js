// Lists of tuples, and the changes that they offer.

import { get } from "../../api.js";
import { mayWriteTuples, me } from "../../session.js";
import { fill, h, newId } from "../../ui/dom.js";
import { button, expiryField, field } from "../../ui/form.js";
import { instant, time } from "../../ui/format.js";
import { badge, notice } from "../../ui/layout.js";
import { action, name } from "../../ui/name.js";
import { offer, unfamiliar } from "../../ui/offer.js";
import { endLink, subjectOf, tuple } from "../../ui/tuple.js";
import { relationsOf } from "./rules.js";

export const TUPLE_COLUMNS = {
  User: (it) => endLink(it.store, it.user),
  Relation: (it) => [
    action(it.relation),
    isBlock(it) && [" ", badge("bad", "Block")],
    it.condition && h("small", "If ", name(it.condition.name)),
  ],
  Object: (it) => endLink(it.store, it.object),
  Expires: (it) => (it.expires_at ? time(it.expires_at) : h("span.muted", "Never")),
  Change: (it) => {
    if (it.is_bound) return h("span.muted", "Follows the directory");
    const label = `Delete ${it.user} ${it.relation} ${it.object}`;
    const look = { kind: "link", "aria-label": label };
    return mayWriteTuples() && button("Delete", () => remove(it), look);
  },
};

/** A membership can deny too, once its group can be blocked, but nobody would call it a block. */
const isBlock = (it) => it.can_deny && !it.can_grant;

/** The fields of a tuple or a check. `offered` picks the relations to suggest from the model's. */
export function tupleFields(store, [user, relation, object], offered = () => true) {
  const list = h("datalist", { id: newId() });
  const suggest = ({ definition }) => {
    const relations = relationsOf(definition).filter(offered);
    const option = (it) => h("option", { value: it.relation }, `on a ${name(it.type).textContent}`);
    fill(list, relations.map(option));
  };
  get("model", { store }).then(suggest, () => {});
  return [
    field("User", { required: true, placeholder: "user:NAME", ...user }),
    field("Relation", { required: true, list: list.id, ...relation }, list),
    field("Object", { required: true, placeholder: "TYPE:NAME", ...object }),
  ];
}

/** `given` fills in the user or the object. */
export function addButton(store, given) {
  const add = () => {
    const ends = ["user", "relation", "object"].map((key) => ({ name: key, value: given[key] }));
    const fields = h(
      "div.columns",
      tupleFields(store, ends, (it) => it.admits.length > 0),
      expiryField({ hint: "A block ends then too." }),
    );
    const foresee = (values) => me.rights.read && strangers(store, values);
    const about = ["To ", name(store), ". If it is there already, this replaces it."];
    offer(
      { title: "Add a tuple", verb: "Add", kind: "primary", about, fields, foresee },
      ({ user, relation, object, expiry }) => ({
        changes: [
          { op: "write_tuple", store, user, relation, object, expires_at: instant(expiry) },
        ],
      }),
    );
  };
  return mayWriteTuples() && button("Add a tuple", add, { kind: "text", symbol: "plus" });
}

/** A block on a misspelled name would succeed, and block nobody. */
async function strangers(store, { user, object }) {
  const isPerson = /^user:[^*#/]+$/.test(user);
  const { tuples } = await get("tuples", { store, object, limit: 1 });
  return [
    isPerson && (await unfamiliar("subject", subjectOf(user))),
    tuples.length === 0 &&
      notice("info", [name(object), " has no tuples yet"], "Check the spelling."),
  ];
}

function remove(listed) {
  const { store, user, relation, object } = listed;
  const [title, verb] = isBlock(listed) ? ["Lift a block", "Lift"] : ["Delete a tuple", "Delete"];
  const about = [
    [tuple(store, listed), " is deleted."],
    listed.can_deny && " It can deny, so this may give access, now or later.",
  ];
  offer({ title, verb, kind: "danger", about }, () => ({
    changes: [{ op: "delete_tuple", store, user, relation, object }],
  }));
}
