"""Drives OpenFGA's Python SDK, in a directory that holds model.json."""

import json
import os
from pathlib import Path

from openfga_sdk import (
    CreateStoreRequest,
    FgaObject,
    ReadRequestTupleKey,
    RelationshipCondition,
    UserTypeFilter,
)
from openfga_sdk.client import ClientConfiguration, models
from openfga_sdk.client.models.list_users_request import ClientListUsersRequest
from openfga_sdk.credentials import CredentialConfiguration, Credentials
from openfga_sdk.exceptions import ValidationException
from openfga_sdk.sync import OpenFgaClient


def client(variable, store=None):
    token = Credentials("api_token", CredentialConfiguration(api_token=os.environ["FGA_API_TOKEN"]))
    url = os.environ[variable]
    return OpenFgaClient(ClientConfiguration(api_url=url, store_id=store, credentials=token))


store = client("FGA_API_URL").create_store(CreateStoreRequest(name="python")).id
node, agent = client("FGA_API_URL", store), client("CHECK_URL", store)
assert node.get_store().name == "python"
assert [it.id for it in node.list_stores({"name": "python"}).stores] == [store]
model = node.write_authorization_model(json.loads(Path("model.json").read_text()))
assert node.read_latest_authorization_model().authorization_model.id == model.authorization_model_id
node.set_authorization_model_id(model.authorization_model_id)
assert "on_shift" in node.read_authorization_model().authorization_model.conditions

ana = models.ClientTuple("user:ana", "treats", "patient:1")
shift = RelationshipCondition("on_shift", {"until": 17})
node.write_tuples([ana, models.ClientTuple("user:bo", "treats", "patient:1", shift)])
try:
    node.write_tuples([ana])
    raise AssertionError("a tuple was written twice")
except ValidationException as error:
    assert error.parsed_exception.code == "write_failed_due_to_invalid_input"
ignore = models.ConflictOptions(models.ClientWriteRequestOnDuplicateWrites.IGNORE)
node.write_tuples([ana], {"conflict": ignore})

reads = models.ClientCheckRequest("user:ana", "reader", "patient:1")
for asked in node, agent:
    assert asked.check(reads).allowed
    checks = [
        models.ClientBatchCheckItem("user:bo", "reader", "patient:1", str(nth), context=context)
        for nth, context in enumerate([{"hour": 9}, {"hour": 20}, None])
    ]
    result = asked.batch_check(models.ClientBatchCheckRequest(checks)).result
    answers = [(bool(it.allowed), bool(it.error)) for it in sorted(result, key=lambda it: it.correlation_id)]
    assert answers == [(True, False), (False, False), (False, True)], answers

patients = models.ClientListObjectsRequest("user:ana", "reader", "patient")
assert node.list_objects(patients).objects == ["patient:1"]
assert [it.object for it in node.streamed_list_objects(patients)] == ["patient:1"]
readers = ClientListUsersRequest(
    FgaObject("patient", "1"), "reader", [UserTypeFilter("user")], context={"hour": 9}
)
assert [it.object.id for it in node.list_users(readers).users] == ["ana", "bo"]
tree = node.expand(models.ClientExpandRequest("treats", "patient:1")).tree
assert tree.root.leaf.users.users == ["user:ana", "user:bo"]
assert len(node.read(ReadRequestTupleKey(object="patient:1")).tuples) == 2

node.delete_tuples([ana])
assert not agent.check(reads).allowed
changes = node.read_changes(models.ClientReadChangesRequest("patient")).changes
assert changes[-1].operation == "TUPLE_OPERATION_DELETE"
node.delete_store()
print("done")
