// The changes that `Admin.write` can make, as the HTTP API spells them.
"use strict";

module.exports = {
  // Left to JSON, an invalid date would become null, and the grant would never expire.
  grant: (subject, action, resource, expiresAt) => ({
    op: "grant", subject, action, resource, expires_at: expiresAt?.toISOString(),
  }),
  revoke: (subject, action, resource) => ({ op: "revoke", subject, action, resource }),
  revokeAll: (subject) => ({ op: "revoke_all", subject }),
  suspend: (subject) => ({ op: "suspend", subject }),
  resume: (subject) => ({ op: "resume", subject }),
  join: (subject, group) => ({ op: "join", subject, group }),
  leave: (subject, group) => ({ op: "leave", subject, group }),
  defineRole: (role, actions) => ({ op: "define_role", role, actions }),
  setParent: (resource, parent) => ({ op: "set_parent", resource, parent }),
  unsetParent: (resource, parent) => ({ op: "unset_parent", resource, parent }),
  createStore: (name) => ({ op: "create_store", name }),
  deleteStore: (store) => ({ op: "delete_store", store }),
  writeModel: (store, definition) => ({ op: "write_model", store, definition }),
  retireModel: (store, model) => ({ op: "retire_model", store, model }),
  supply: (store, relation) => ({ op: "supply", store, relation }),
  unsupply: (store, relation) => ({ op: "unsupply", store, relation }),
  writeTuple: (store, user, relation, object, expiresAt) => ({
    op: "write_tuple", store, user, relation, object, expires_at: expiresAt?.toISOString(),
  }),
  deleteTuple: (store, user, relation, object) => ({ op: "delete_tuple", store, user, relation, object }),
  when: (write, name, context) => ({ ...write, condition: { name, context } }),
  withOldCondition: (write, rule) => ({ ...write, old_condition: rule }),
};
