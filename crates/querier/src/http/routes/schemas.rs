//! The parts of the OpenAPI document that are not generated from handlers.

use tallyproof_api::OUT_OF_DATE_HEADER;
use tallyproof_serving::refusal::Refusal;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

/// Adds the title, the bearer token, and the refusals that any route may give.
pub fn complete(mut document: OpenApi) -> OpenApi {
    document.info = Info::new("Tallyproof", env!("CARGO_PKG_VERSION"));
    document.info.description = Some(format!(
        "Ask a question of a whole fleet, and get a count that no relay can fake.\n\n\
         The reply to a GET, or from `/v1/check` or `/v1/places`, has the header \
         `{OUT_OF_DATE_HEADER}: true` if the querier cannot be sure that it is current. \
         Try the other queriers before you rely on it."
    ));
    let components = document.components.get_or_insert_default();
    components
        .add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    components.schemas.insert(Refusal::name().into(), Refusal::schema());
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);

    let refusal = |description: &str| {
        let body = Content::new(Some(Ref::from_schema_name(Refusal::name())));
        let response = ResponseBuilder::new().description(description);
        RefOr::T(response.content("application/json", body).build())
    };
    for path in document.paths.paths.values_mut() {
        let operations = [&mut path.get, &mut path.post, &mut path.put, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            let responses = &mut operation.responses.responses;
            responses.insert("4XX".into(), refusal("Refused. `reason` says what to change."));
            responses.insert("503".into(), refusal("This querier cannot do it now. Try another."));
        }
    }
    document
}
