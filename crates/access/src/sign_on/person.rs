//! From the provider's claims to a name and a role.

use serde_json::Value;
use tallyproof_api::token::Role;
use tallyproof_serving::config::SignOnConfig;
use tallyproof_serving::refusal::Refusal;

const MAX_NAME_BYTES: usize = 254;

#[derive(Debug)]
pub struct Person {
    pub name: String,
    pub role: Role,
    pub sensitive: bool,
}

impl Person {
    /// Whom the provider vouches for, whether or not they have a role.
    pub fn name_in<'a>(settings: &SignOnConfig, sources: &'a [Value]) -> Result<&'a str, Refusal> {
        let name_claim = &settings.name_claim;
        let name = claim(sources, name_claim).as_str().filter(|name| is_plain(name));
        let name = name.ok_or_else(|| {
            Refusal::forbidden(format!(
                "the identity provider gave no usable name in `{name_claim}`: \
                 ask an admin to check `name_claim` and `scopes`"
            ))
        })?;
        // Some providers let people type in any address, and some say so as a string.
        let is_unverified = |source: &Value| {
            source["email_verified"] == false || source["email_verified"] == "false"
        };
        if name_claim == "email" && sources.iter().any(is_unverified) {
            return Err(Refusal::forbidden(format!(
                "the identity provider has not verified {name}"
            )));
        }
        Ok(name)
    }

    /// Refuses if the provider says that it has left the groups out (OpenID Connect Core, 5.6.2), as
    /// Entra does for a person with many. That says nothing of what rights they have.
    pub fn check_groups_came(settings: &SignOnConfig, sources: &[Value]) -> Result<(), Refusal> {
        let name = &settings.groups_claim;
        let is_elsewhere = |source: &Value| {
            !source["_claim_names"][name].is_null()
                || name == "groups" && source["hasgroups"] == true
        };
        if claim(sources, name).is_null() && sources.iter().any(is_elsewhere) {
            return Err(Refusal::forbidden(format!(
                "the identity provider left out your `{name}`, as it does when there are too many: \
                 ask an admin to have it send only the groups that are assigned to this \
                 application, or to set `groups_claim` to its roles"
            )));
        }
        Ok(())
    }

    pub fn from_claims(settings: &SignOnConfig, sources: &[Value]) -> Result<Self, Refusal> {
        let name = Self::name_in(settings, sources)?;
        let groups = claim(sources, &settings.groups_claim);
        let groups = groups.as_array().map_or(std::slice::from_ref(groups), Vec::as_slice);
        let roles = [
            (Role::Admin, &settings.admin_groups),
            (Role::Analyst, &settings.analyst_groups),
            (Role::Reader, &settings.reader_groups),
        ];
        let is_member = |group: &String| groups.iter().any(|own| own == group);
        let (role, _) = (roles.into_iter().find(|(_, mapped)| mapped.iter().any(is_member)))
            .ok_or_else(|| {
                Refusal::forbidden(format!(
                    "you signed on as {name}, who is in no group that has a role here: \
                     ask an admin to add you to one"
                ))
            })?;
        let sensitive = settings.sensitive_groups.iter().any(is_member);
        Ok(Self { name: name.into(), role, sensitive })
    }
}

/// A claim is taken from the first of `sources` that has it.
fn claim<'a>(sources: &'a [Value], name: &str) -> &'a Value {
    sources.iter().map(|source| &source[name]).find(|it| !it.is_null()).unwrap_or(&Value::Null)
}

/// Names end up in logs and terminals, and before a `/` in idempotency keys.
pub fn is_plain(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.chars().all(|c| c.is_alphanumeric() || "-_.@+'#|:= ".contains(c))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn settings() -> SignOnConfig {
        let settings = r#"
            issuer = "https://id.example"
            client_id = "tallyproof"
            admin_groups = ["ops"]
            reader_groups = ["audit", "legal"]
            sensitive_groups = ["forensics"]
        "#;
        toml::from_str(settings).unwrap()
    }

    fn person(sources: &[Value]) -> Result<Person, Refusal> {
        Person::from_claims(&settings(), sources)
    }

    #[test]
    fn groups_that_the_provider_left_out_are_not_taken_for_no_groups() {
        let came = |sources: &[Value]| Person::check_groups_came(&settings(), sources);
        for token in [json!({ "_claim_names": { "groups": "src1" } }), json!({ "hasgroups": true })]
        {
            assert!(came(&[token.clone(), json!({})]).unwrap_err().reason.contains("left out"));
            assert!(came(&[token, json!({ "groups": [] })]).is_ok());
        }
        assert!(came(&[json!({ "_claim_names": { "address": "src1" } })]).is_ok());
    }

    #[test]
    fn a_person_gets_the_highest_role_of_their_groups_and_none_by_default() {
        let role = |groups| person(&[json!({ "email": "a@b", "groups": groups })]).map(|p| p.role);
        assert_eq!(role(json!(["legal", "ops"])).unwrap(), Role::Admin);
        assert_eq!(role(json!("legal")).unwrap(), Role::Reader);
        for groups in [json!(["OPS", "ops2"]), json!([]), json!(null), json!({ "ops": true })] {
            assert!(role(groups).unwrap_err().reason.contains("in no group"));
        }
    }

    #[test]
    fn the_right_to_see_sensitive_facts_comes_from_a_group_and_gives_no_role() {
        let with = |groups| person(&[json!({ "email": "a@b", "groups": groups })]);
        assert!(with(json!(["audit", "forensics"])).unwrap().sensitive);
        assert!(!with(json!(["audit"])).unwrap().sensitive);
        assert!(with(json!(["forensics"])).is_err());
    }

    #[test]
    fn user_info_fills_in_what_the_id_token_lacks_and_overrides_nothing() {
        let info = json!({ "email": "other@b", "groups": ["ops"] });
        let found = person(&[json!({ "email": "zoë@b" }), info]).unwrap();
        assert_eq!((&*found.name, found.role), ("zoë@b", Role::Admin));
    }

    #[test]
    fn a_name_that_is_unverified_or_could_deceive_is_refused() {
        let unverified = json!({ "email": "a@b", "email_verified": false, "groups": ["ops"] });
        assert!(person(&[unverified]).unwrap_err().reason.contains("not verified"));
        for name in ["", "a\nb", "a\u{202e}b", "a/b", &"a".repeat(255)] {
            let refusal = person(&[json!({ "email": name, "groups": ["ops"] })]).unwrap_err();
            assert!(refusal.reason.contains("no usable name"));
        }
    }

    #[test]
    fn an_address_that_only_user_info_marks_as_unverified_is_refused() {
        let with = |verified: bool| {
            let info = json!({ "email": "a@b", "email_verified": verified, "groups": ["ops"] });
            person(&[json!({ "email": "a@b" }), info])
        };
        assert_eq!(with(true).unwrap().name, "a@b");
        assert!(with(false).is_err_and(|refusal| refusal.reason.contains("not verified")));
    }
}
