//! Compares `/openapi.json` with what the server accepts and returns.

use std::collections::BTreeSet;

use pagefork_sdk::{Method, RawResponse};
use serde_json::{Value, json};

use crate::access::{fixture::*, routes::*};

/// Stricter than JSON Schema, in that a field that the schema lacks is an error.
fn check_value(document: &Value, schema: &Value, value: &Value) -> Result<(), String> {
    if let Some(alternatives) = schema["oneOf"].as_array() {
        let results = alternatives.iter().map(|schema| check_value(document, schema, value));
        return results.reduce(Result::or).unwrap();
    }
    let parts = list_parts(document, schema);
    if let [part] = parts[..]
        && part != schema
    {
        return check_value(document, part, value);
    }
    let value_type = match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if number.is_f64() => "number",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    };
    let list_field = |part: &Value, name: &str| part[name].as_array().cloned();
    for part in &parts {
        let types = list_field(part, "type").unwrap_or(vec![part["type"].clone()]);
        let is_valid = (types.contains(&value_type.into())
            || value.is_number() && types.contains(&"number".into()))
            && list_field(part, "enum").is_none_or(|variants| variants.contains(value))
            && (list_field(part, "required").iter().flatten())
                .all(|name| value.get(name.as_str().unwrap()).is_some());
        if !is_valid {
            return Err(format!("{value} does not match {part}"));
        }
    }
    for (name, field) in value.as_object().into_iter().flatten() {
        let schema = parts.iter().find_map(|part| {
            let map_value = part.get("additionalProperties").filter(|it| it.is_object());
            part["properties"].get(name).or(map_value)
        });
        check_value(document, schema.ok_or(format!("field {name} is not documented"))?, field)?;
    }
    value
        .as_array()
        .into_iter()
        .flatten()
        .try_for_each(|item| check_value(document, &schema["items"], item))
}

/// Resolves `$ref` and `allOf`.
fn list_parts<'a>(document: &'a Value, schema: &'a Value) -> Vec<&'a Value> {
    match (schema["$ref"].as_str(), schema["allOf"].as_array()) {
        (Some(reference), _) => list_parts(document, document.pointer(&reference[1..]).unwrap()),
        (_, Some(parts)) => parts.iter().flat_map(|part| list_parts(document, part)).collect(),
        _ => vec![schema],
    }
}

fn check_response(
    document: &Value,
    description: &Value,
    response: &RawResponse,
) -> Result<(), String> {
    let content_type = response.headers.get("content-type").map(|it| it.to_str().unwrap());
    let content_type = content_type.map(|it| it.split(';').next().unwrap());
    let documented_type = description["content"].as_object().and_then(|it| it.keys().next());
    if !description.is_object() || content_type != documented_type.map(String::as_str) {
        return Err(format!("{response:?} does not match {description}"));
    }
    match description["content"]["application/json"].get("schema") {
        Some(schema) => check_value(document, schema, &response.parse_json().unwrap()),
        None => Ok(()),
    }
}

#[tokio::test]
async fn answer_every_operation_as_documented() {
    let cluster = start_cluster().await;
    let tenant = create_tenant(&cluster.client, "acme", "marker").await;
    let (document, anonymous) =
        (fetch_document(&cluster.client).await, cluster.create_client(0, ""));
    for route in list_routes(&cluster.client).await {
        let path_item = &document["paths"][route.template];
        let operation = &path_item[route.method.to_lowercase()];
        let name = format!("{} {}", route.method, route.template);
        assert_eq!(operation["security"] == json!([{}]), route.caller == Caller::Anyone, "{name}");
        if let Some(schema) = operation["requestBody"]["content"]["application/json"].get("schema")
        {
            let body = serde_json::from_str(route.body).unwrap_or(json!({}));
            assert_eq!(check_value(&document, schema, &body), Ok(()), "{name}");
        }

        let response = route.send_request(&cluster.client, "acme", &tenant.token_id).await;
        let requires_postgres =
            ["/logs", "/instance", "/upgrade"].iter().any(|it| route.template.ends_with(it));
        assert_eq!(response.status.is_success(), !requires_postgres, "{name}: {response:?}");
        let status = if requires_postgres { "default" } else { response.status.as_str() };
        let description = &operation["responses"][status];
        assert_eq!(check_response(&document, description, &response), Ok(()), "{name}");
        if route.caller != Caller::Anyone {
            let response = route.send_request(&anonymous, "acme", &tenant.token_id).await;
            let description = &operation["responses"]["default"];
            assert_eq!(check_response(&document, description, &response), Ok(()), "{name}");
        }

        let path = route.format_path("acme", &tenant.token_id);
        let response = anonymous.send_raw(Method::TRACE, &path, &[], "").await.unwrap();
        let allowed_methods = response.headers["allow"].to_str().unwrap().to_lowercase();
        let allowed_methods: BTreeSet<_> =
            allowed_methods.split(',').filter(|&it| it != "head").collect();
        let documented_methods = path_item.as_object().unwrap().keys().map(String::as_str);
        assert_eq!(allowed_methods, documented_methods.collect(), "{name}");
    }

    let schema = json!({"$ref": "#/components/schemas/KeyList"});
    for value in [json!({}), json!({"keys": 1}), json!({"keys": [{}]}), json!({"keys": [], "x": 1})]
    {
        assert!(check_value(&document, &schema, &value).is_err(), "{value}");
    }
}
