// Drives OpenFGA's Node SDK, in a directory that holds model.json.

const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { OpenFgaClient } = require("@openfga/sdk");

const credentials = { method: "api_token", config: { token: process.env.FGA_API_TOKEN } };
const client = (variable, storeId) =>
  new OpenFgaClient({ apiUrl: process.env[variable], storeId, credentials });

async function main() {
  const { id } = await client("FGA_API_URL").createStore({ name: "node" });
  const [node, agent] = [client("FGA_API_URL", id), client("CHECK_URL", id)];
  assert.equal((await node.getStore()).name, "node");
  const written = await node.writeAuthorizationModel(JSON.parse(readFileSync("model.json")));
  const latest = await node.readLatestAuthorizationModel();
  assert.equal(latest.authorization_model.id, written.authorization_model_id);
  node.authorizationModelId = written.authorization_model_id;

  const ana = { user: "user:ana", relation: "treats", object: "patient:1" };
  const condition = { name: "on_shift", context: { until: 17 } };
  await node.writeTuples([ana, { ...ana, user: "user:bo", condition }]);
  await assert.rejects(node.writeTuples([ana]), { apiErrorCode: "write_failed_due_to_invalid_input" });

  const reads = { ...ana, relation: "reader" };
  for (const asked of [node, agent]) {
    assert.equal((await asked.check(reads)).allowed, true);
    const contextualTuples = [{ ...ana, relation: "blocked" }];
    assert.equal((await asked.check({ ...reads, contextualTuples })).allowed, false);
    const checks = [9, 20].map((hour) => ({ ...reads, user: "user:bo", context: { hour } }));
    const { result } = await asked.batchCheck({ checks });
    assert.deepEqual(result.filter((it) => it.allowed).map((it) => it.request.context.hour), [9]);
  }

  const patients = { user: "user:ana", relation: "reader", type: "patient" };
  assert.deepEqual((await node.listObjects(patients)).objects, ["patient:1"]);
  const streamed = [];
  for await (const { object } of node.streamedListObjects(patients)) streamed.push(object);
  assert.deepEqual(streamed, ["patient:1"]);
  const { users } = await node.listUsers({
    object: { type: "patient", id: "1" },
    relation: "reader",
    user_filters: [{ type: "user" }],
    context: { hour: 9 },
  });
  assert.deepEqual(users.map((it) => it.object.id), ["ana", "bo"]);
  const { tree } = await node.expand({ relation: "treats", object: "patient:1" });
  assert.deepEqual(tree.root.leaf.users.users, ["user:ana", "user:bo"]);
  assert.equal((await node.read()).tuples.length, 2);

  await node.deleteTuples([ana]);
  await node.deleteTuples([ana], { conflict: { onMissingDeletes: "ignore" } });
  assert.equal((await agent.check(reads)).allowed, false);
  const { changes } = await node.readChanges({ type: "patient" });
  assert.equal(changes.at(-1).operation, "TUPLE_OPERATION_DELETE");
  await node.deleteStore();
  console.log("done");
}

main();
