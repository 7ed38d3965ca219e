//! Selects the node to connect to.

/// Bounds what a relay can make a device remember.
pub(crate) const MAX_REPLICA_COUNT: usize = 8;

/// Tries each known replica once, then one configured address, and starts again. A redirect reorders the replicas but
/// does not repeat one within a round, so nodes that redirect to each other cannot hide a third.
pub(crate) struct AddressSelector {
    /// In order of preference.
    replicas: Vec<String>,
    /// The addresses of this round, in order. The last is the current one.
    attempted: Vec<String>,
    next_configured_index: usize,
}

impl AddressSelector {
    pub fn new(first_configured_index: usize) -> Self {
        Self { replicas: Vec::new(), attempted: Vec::new(), next_configured_index: first_configured_index }
    }

    pub fn replicas(&self) -> &[String] {
        &self.replicas
    }

    pub fn current(&self) -> Option<&str> {
        self.attempted.last().map(String::as_str)
    }

    /// Returns the replica that is next in this round.
    pub fn find_untried_replica(&self) -> Option<&String> {
        let untried = self.replicas.iter().find(|address| !self.attempted.contains(address));
        untried.filter(|_| self.attempted.len() <= 2 * MAX_REPLICA_COUNT)
    }

    /// Returns the address of the next attempt, or `None` if `configured` is empty.
    pub fn select_next(&mut self, configured: &[String]) -> Option<String> {
        let address = match self.find_untried_replica() {
            Some(address) => address.clone(),
            None => {
                let index = self.next_configured_index.checked_rem(configured.len())?;
                self.next_configured_index = index + 1;
                self.attempted.clear();
                configured[index].clone()
            }
        };
        self.attempted.push(address.clone());
        Some(address)
    }

    /// Makes `address` the current one. The previous one has not answered yet, so it counts as untried.
    pub fn replace_current(&mut self, address: String) {
        self.attempted.pop();
        self.attempted.retain(|attempted| *attempted != address);
        self.attempted.push(address);
    }

    /// Moves `addresses` to the front of the known replicas.
    pub fn prefer(&mut self, mut addresses: Vec<String>) {
        addresses.truncate(MAX_REPLICA_COUNT);
        self.replicas.retain(|address| !addresses.contains(address));
        addresses.append(&mut self.replicas);
        addresses.truncate(MAX_REPLICA_COUNT);
        self.replicas = addresses;
    }

    /// Starts a round in which the current address counts as attempted.
    pub fn handle_welcome(&mut self, replica_addresses: &[String]) {
        self.replicas = replica_addresses.iter().take(MAX_REPLICA_COUNT).cloned().collect();
        self.attempted.drain(..self.attempted.len().saturating_sub(1));
    }

    /// Starts a round that begins with the current address.
    pub fn restart_at_current(&mut self) {
        let current = self.attempted.pop();
        self.attempted.clear();
        self.prefer(current.into_iter().collect());
    }
}
