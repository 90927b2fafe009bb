// A model's rules in plain words. Its JSON is as it was written, in either of OpenFGA's spellings.

import { h, joined } from "../../ui/dom.js";
import { action, name } from "../../ui/name.js";
import { table } from "../../ui/table.js";

/** Each relation of each type, with the users that a tuple may give it to. */
export const relationsOf = (definition) =>
  (definition.type_definitions ?? definition.typeDefinitions).flatMap(
    ({ type, relations, metadata }) =>
      Object.entries(relations ?? {}).map(([relation, rewrite]) => {
        const about = metadata?.relations?.[relation];
        const admits = about?.directly_related_user_types ?? about?.directlyRelatedUserTypes ?? [];
        return { type, relation, rewrite, admits };
      }),
  );

/** Those of one `type`, if it is given. */
export function rules(definition, type) {
  const shown = relationsOf(definition).filter((it) => !type || it.type === type);
  const columns = {
    "On a": (it) => name(it.type),
    "A user has": ({ relation }) => action(relation),
    If: ({ rewrite, admits }) => words(rewrite, admits),
  };
  const condition = ([title, { expression }]) =>
    h("div", h("dt", "Condition"), h("dd", name(title), " holds if ", h("code", expression)));
  const conditions = Object.entries(definition.conditions ?? {}).map(condition);
  // What follows from other relations is what people come to read.
  shown.sort((one, other) => Boolean(one.rewrite.this) - Boolean(other.rewrite.this));
  return [
    h("div.rules", table(columns, shown)),
    conditions.length > 0 && h("dl.facts", conditions),
  ];
}

function words(rewrite, admits) {
  const computed = (it) => (it.computedUserset ?? it.computed_userset)?.relation;
  const from = rewrite.tupleToUserset ?? rewrite.tuple_to_userset;
  const isCompound = (it) => it.union ?? it.intersection ?? it.difference;
  const operand = (it) => (isCompound(it) ? ["(", words(it, admits), ")"] : words(it, admits));
  const list = (operands, joint) =>
    operands.map((it, index) => [index > 0 && [" ", h("strong", joint), " "], operand(it)]);
  if (rewrite.union) return list(rewrite.union.child, "or");
  if (rewrite.intersection) return list(rewrite.intersection.child, "and");
  if (rewrite.difference) {
    return list([rewrite.difference.base, rewrite.difference.subtract], "but not if");
  }
  if (from)
    return ["they have ", action(computed(from)), " on its ", action(from.tupleset.relation)];
  if (computed(rewrite)) return ["they have ", action(computed(rewrite))];
  return ["a tuple names ", joined(admits.map(admitted), ", or ")];
}

function admitted({ type, relation, wildcard, condition }) {
  const who = wildcard
    ? ["every ", name(type)]
    : relation
      ? ["a ", name(type), " on which they have ", action(relation)]
      : ["that ", name(type)];
  return [who, condition ? [" while ", name(condition), " holds"] : []];
}
