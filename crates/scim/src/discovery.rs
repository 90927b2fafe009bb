//! SCIM's discovery endpoints (RFC 7644 §4). The schemas come from the table that requests are read
//! by, so the two cannot disagree.

use serde_json::{Value, json};

use crate::query::{MAX_COUNT, list};
use crate::schema::{Attribute, Shape};
use crate::{Error, Kind};

/// `/ServiceProviderConfig`, where `base` is the URL that it is under.
pub fn configuration(base: &str) -> Value {
    json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ServiceProviderConfig"],
        "patch": {"supported": true},
        "filter": {"supported": true, "maxResults": MAX_COUNT},
        "bulk": {"supported": false, "maxOperations": 0, "maxPayloadSize": 0},
        "changePassword": {"supported": false},
        "sort": {"supported": false},
        "etag": {"supported": false},
        "authenticationSchemes": [{
            "type": "oauthbearertoken",
            "name": "Bearer token",
            "description": "The token of an administrator who has the right `provision`.",
        }],
        "meta": {
            "resourceType": "ServiceProviderConfig",
            "location": format!("{base}/ServiceProviderConfig"),
        },
    })
}

/// `/ResourceTypes`, or the one with this `id`.
pub fn resource_types(base: &str, id: Option<&str>) -> Result<Value, Error> {
    one_or_all(id, |kind| {
        let location = format!("{base}/ResourceTypes/{}", kind.name());
        json!({
            "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ResourceType"],
            "id": kind.name(),
            "name": kind.name(),
            "endpoint": format!("/{}", kind.endpoint()),
            "schema": kind.urn(),
            "meta": {"resourceType": "ResourceType", "location": location},
        })
    })
}

/// `/Schemas`, or the one with this `id`.
pub fn schemas(base: &str, id: Option<&str>) -> Result<Value, Error> {
    one_or_all(id, |kind| {
        let attributes =
            kind.attributes().iter().map(|it| describe(it, it.name == kind.named_by()));
        json!({
            "schemas": ["urn:ietf:params:scim:schemas:core:2.0:Schema"],
            "id": kind.urn(),
            "name": kind.name(),
            "attributes": Value::from_iter(attributes),
            "meta": {"resourceType": "Schema", "location": format!("{base}/Schemas/{}", kind.urn())},
        })
    })
}

fn one_or_all(id: Option<&str>, document: impl Fn(Kind) -> Value) -> Result<Value, Error> {
    let all = Kind::ALL.map(document);
    match id {
        Some(id) => all.into_iter().find(|document| document["id"] == id).ok_or(Error::NotFound),
        None => Ok(list(all.len(), 1, all.into())),
    }
}

fn describe(attribute: &Attribute, is_the_name: bool) -> Value {
    let mut description = json!({
        "name": attribute.name,
        "type": "string",
        "multiValued": matches!(attribute.shape, Shape::List(_)),
        "required": is_the_name,
        "caseExact": matches!(attribute.shape, Shape::Exact | Shape::Reference),
        "mutability": "readWrite",
        "returned": "default",
        "uniqueness": if is_the_name { "server" } else { "none" },
    });
    match attribute.shape {
        Shape::Text | Shape::Exact => {}
        Shape::Flag => description["type"] = "boolean".into(),
        Shape::Reference => {
            description["type"] = "reference".into();
            description["referenceTypes"] = Value::from_iter(Kind::ALL.map(Kind::name));
        }
        Shape::Object(parts) | Shape::List(parts) => {
            description["type"] = "complex".into();
            description["subAttributes"] = parts.iter().map(|it| describe(it, false)).collect();
        }
    }
    description
}
