//! The spellings in which clients send requests.

use std::fmt::Debug;

use axum::extract::Query;
use inforce_openfga::{
    BatchCheck, Check, Expand, ListObjects, ListUsers, Paging, Read, ReadChanges, Write,
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

fn assert_camel_case_reads_alike<T: DeserializeOwned + Debug>(request: &Value) {
    let snake = request.to_string();
    let camel = ('a'..='z').fold(snake.clone(), |text, letter| {
        text.replace(&format!("_{letter}"), &letter.to_uppercase().to_string())
    });
    let read = |text: &str| format!("{:?}", serde_json::from_str::<T>(text).unwrap());
    assert_eq!(read(&camel), read(&snake));
}

#[test]
fn a_field_in_camel_case_is_not_dropped() {
    let id = "01JQ5X8Z3M7Q2ZK5T9HCV1W8E3";
    let key = json!({"user": "user:ana", "relation": "blocked", "object": "patient:17"});
    let mut request = json!({
        "tuple_key": key, "contextual_tuples": {"tuple_keys": [key]}, "correlation_id": "1",
        "authorization_model_id": id, "user": "user:ana", "relation": "reader", "type": "patient",
        "object": {"type": "patient", "id": "17"}, "user_filters": [{"type": "user"}],
        "page_size": 5, "continuation_token": id, "start_time": "2026-01-01T00:00:00Z",
    });
    assert_camel_case_reads_alike::<ListObjects>(&request);
    assert_camel_case_reads_alike::<Check>(&request);
    assert_camel_case_reads_alike::<Expand>(&request);
    assert_camel_case_reads_alike::<Read>(&request);
    assert_camel_case_reads_alike::<ReadChanges>(&request);
    assert_camel_case_reads_alike::<Paging>(&request);
    let batch = json!({"checks": [request], "authorization_model_id": id});
    assert_camel_case_reads_alike::<BatchCheck>(&batch);
    request["contextual_tuples"] = json!([key]);
    assert_camel_case_reads_alike::<ListUsers>(&request);
    assert_camel_case_reads_alike::<Write>(&json!({
        "writes": {"tuple_keys": [key], "on_duplicate": "ignore"},
        "deletes": {"tuple_keys": [key], "on_missing": "ignore"},
        "authorization_model_id": id, "store_id": id,
    }));
}

#[test]
fn a_page_size_that_is_empty_or_0_counts_as_absent() {
    for (size, rows) in
        [("", Some(100)), ("7", Some(7)), ("0", Some(100)), ("-1", None), ("x", None)]
    {
        let uri = format!("/?page_size={size}&continuation_token=").parse().unwrap();
        let sizes = [
            Query::<Paging>::try_from_uri(&uri).ok().map(|it| it.page_size.get()),
            Query::<ReadChanges>::try_from_uri(&uri).ok().map(|it| it.page_size.get()),
            serde_json::from_value(json!({"page_size": size}))
                .ok()
                .map(|it: Read| it.page_size.get()),
        ];
        assert_eq!(sizes, [rows; 3], "{size:?}");
    }
}
