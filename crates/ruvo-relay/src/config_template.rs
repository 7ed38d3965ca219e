//! Writes a configuration into the commented file `relay.toml` of this crate.

use toml_edit::{DocumentMut, Item};

use crate::RelayConfig;

const TEMPLATE: &str = include_str!("../relay.toml");

impl RelayConfig {
    /// Returns the configuration as a file that explains every key, and sets only those that differ from their defaults.
    pub fn format_commented(&self) -> String {
        let mut document: DocumentMut = TEMPLATE.parse().expect("the template is valid TOML");
        let defaults = serialize_tables(&toml::from_str(TEMPLATE).expect("the template is a configuration"));
        if self.listen.monitoring.is_none() {
            document["listen"]["monitoring"] = Item::None;
        }
        // In `document`, they would precede the commented settings of its last table.
        let mut new_tables = DocumentMut::new();
        for (name, item) in serialize_tables(self).iter() {
            let Some(table) = item.as_table().filter(|_| document.contains_key(name)) else {
                let target = if item.is_table() { &mut new_tables } else { &mut document };
                target[name] = item.clone();
                continue;
            };
            for (key, value) in table {
                let default_value = defaults.get(name).and_then(|table| table.get(key));
                if default_value.is_none_or(|default_value| default_value.to_string() != value.to_string()) {
                    document[name][key] = value.clone();
                }
            }
        }
        format!("{document}{new_tables}")
    }
}

fn serialize_tables(config: &RelayConfig) -> DocumentMut {
    toml::to_string(config).ok().and_then(|text| text.parse().ok()).expect("a configuration has a TOML representation")
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::NodeId;

    use super::*;

    #[test]
    fn commented_settings_are_the_defaults() {
        let is_example = |line: &str| {
            [
                "#address",
                "#certificate",
                "#private_key",
                "#2 ",
                "#io_thread_count",
                "#apply_thread_count",
                "#peer_thread_count",
                "#cache_bytes",
                "#account_cache_capacity",
                "#[push]",
                "#url",
                "#secret_file",
                "#[object_store",
                "#endpoint",
                "#bucket",
                "#region",
                "#credentials_file",
            ]
            .iter()
            .any(|key| line.starts_with(key))
        };
        let uncomment = |line: &'static str| match line.strip_prefix('#') {
            Some(setting) if !setting.starts_with(' ') && !is_example(line) => setting,
            _ => line,
        };
        let text = TEMPLATE.lines().map(uncomment).collect::<Vec<_>>().join("\n");
        assert_eq!(toml::from_str::<RelayConfig>(&text).unwrap(), toml::from_str(TEMPLATE).unwrap());
    }

    #[test]
    fn format_commented_round_trips_and_leaves_defaults_unset() {
        let mut config: RelayConfig = toml::from_str(TEMPLATE).unwrap();
        assert_eq!(config.format_commented(), TEMPLATE);
        (config.node_id, config.listen.monitoring, config.node.page_bytes) = (NodeId(4), None, 5_000);
        config.load_balancer.address = Some("chat.test:443".to_owned());
        config.peer_address_overrides.insert(NodeId(1), "peer.test:1".to_owned());
        config.push = Some(crate::PushConfig { url: "https://push.test/".to_owned(), ..Default::default() });
        let text = config.format_commented();
        assert_eq!(toml::from_str::<RelayConfig>(&text).unwrap(), config);
        assert!(text.contains("# This node's entry in the cluster map.\nnode_id = 4\n"), "{text}");
        assert!(!text.contains("\ncheckpoint_bytes"), "{text}");
        assert!(text.rfind("\n#") < text.find("\n[push]"), "{text}");
    }
}
