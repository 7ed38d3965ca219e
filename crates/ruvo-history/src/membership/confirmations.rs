//! Finds the grants that no longer count but whose holders can still use them, and what an admin does about them.

use std::collections::BTreeMap;
use std::sync::Arc;

use ruvo_protocol::{AccountId, DeviceAddress};

use super::{Grant, Membership, Node};
use crate::{Dot, Header, Lane, MembershipId, Payload, Removal, Role};

/// How long admins leave the confirmation of a removal to its author.
const CONFIRMATION_TIMEOUT_MS: u64 = 60_000;

/// A grant that needs a confirmation.
#[derive(Debug)]
pub(super) struct UnconfirmedGrant {
    account_id: AccountId,
    role: Role,
    node_index: usize,
    /// The time and the device of the first provisional removal, if its author has yet to confirm it.
    provisional_removal: Option<(u64, DeviceAddress)>,
    /// For a member grant that needs a further confirmation, the index of its first one.
    confirmation_index: Option<usize>,
    /// Whether its holder has ended it.
    is_given_up: bool,
}

impl Membership {
    /// Returns the timestamp of the last leaving by `device`, if its account is still a member, and only through earlier
    /// adds that the leaving did not know. The first step dates a leaving, because a deliberate add may precede the second.
    pub fn find_ineffective_leaving(&self, device: DeviceAddress) -> Option<u64> {
        let find_timestamp =
            |index: usize| self.nodes[index].list_published_copies().map(|copy| copy.placement.timestamp).min();
        let removal_indexes = self.list_grants(device.account_id, Role::Member).flat_map(|it| &it.removal_indexes);
        let is_leaving = |&&index: &&usize| {
            let mut copies = self.nodes[index].list_published_copies();
            copies.any(|copy| copy.device() == device && copy.payload.action.is_provisional())
        };
        let leavings = removal_indexes.filter(is_leaving).filter_map(|&index| Some((find_timestamp(index)?, index)));
        let (timestamp, index) = leavings.max()?;
        let mut adds = self.list_live_grants(device.account_id, Role::Member, &self.current).peekable();
        let is_earlier = |add: &Grant| {
            find_timestamp(add.node_index).is_some_and(|it| it < timestamp) && !self.is_ancestor(index, add.node_index)
        };
        (adds.peek().is_some() && adds.all(is_earlier)).then_some(timestamp)
    }

    /// Returns the removals with which an admin's `device` confirms that grants have ended. With `has_gap`, its cutoffs
    /// would be incomplete.
    pub fn list_confirmations(&self, device: DeviceAddress, relay_time_ms: u64, has_gap: bool) -> Vec<Removal> {
        let author = device.account_id;
        if self.unconfirmed_grants.is_empty() || !self.is_admin(author) {
            return Vec::new();
        }
        let author_grants = self.list_rank_grants(author);
        // The successor has no rank before its claim, and the lowest after it.
        let outranks = |index| !self.is_successor(author) && self.outranks(&author_grants, index);
        let is_due = |grant: &&UnconfirmedGrant| {
            grant.account_id != author
                && !(grant.confirmation_index.is_some() && has_gap)
                && grant.provisional_removal.is_none_or(|(time_ms, removing_device)| {
                    removing_device == device || time_ms.abs_diff(relay_time_ms) >= CONFIRMATION_TIMEOUT_MS
                })
                && match grant.role {
                    Role::Admin => grant.is_given_up || outranks(grant.node_index),
                    Role::Member => self
                        .list_grants(grant.account_id, Role::Admin)
                        .all(|admin_grant| !self.prevents_removal(admin_grant) || outranks(admin_grant.node_index)),
                }
        };
        let build_removal = |&UnconfirmedGrant { account_id, role, node_index, .. }| Removal {
            account_id,
            role,
            grants: vec![self.nodes[node_index].id],
        };
        self.unconfirmed_grants.iter().filter(is_due).map(build_removal).collect()
    }

    /// Groups `removals` by the first confirmation of their account. The removed accounts read a confirmation, so it must
    /// not reveal a later removal to them.
    pub fn partition_confirmations(&self, removals: Vec<Removal>) -> impl Iterator<Item = Vec<Removal>> {
        let grants = self.unconfirmed_grants.iter();
        let indexes: BTreeMap<_, _> = grants.filter_map(|it| Some((it.account_id, it.confirmation_index?))).collect();
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for removal in removals {
            partitions.entry(indexes.get(&removal.account_id).copied()).or_default().push(removal);
        }
        partitions.into_values()
    }

    /// Lets the buffered confirmations among `headers` limit the ended grants of the local `account_id`. It may not read
    /// the changes of members that followed its removal, so they can stay buffered forever.
    pub fn link_buffered_confirmations<'a>(
        &mut self,
        account_id: AccountId,
        headers: impl Iterator<Item = &'a Arc<Header>>,
    ) {
        for header in headers.filter(|header| header.payload.identity.author != account_id) {
            let ids = list_confirmed_grants(&header.payload, account_id);
            let indexes: Vec<_> = ids.filter_map(|id| self.node_indexes.get(id).copied()).collect();
            if indexes.is_empty()
                || self.contains(&header.compute_membership_id())
                || self.has_voided_authorization(&header.payload)
            {
                continue;
            }
            for grant in self.grants.get_mut(&account_id).into_iter().flatten() {
                if grant.role == Role::Member && indexes.contains(&grant.node_index) && self.current.ends_grant(grant) {
                    grant.buffered_confirmations.push(header.clone());
                }
            }
        }
    }

    /// Whether the admin grants that the buffered `payload` names are known, and each is not in force or has a confirmed
    /// end. A buffered operation is no ancestor of that confirmation, so it would not be in force either.
    fn has_voided_authorization(&self, payload: &Payload) -> bool {
        payload.authorization.iter().all(|id| self.contains(id))
            && self.list_named_grants(payload, Role::Admin).all(|grant| {
                !self.current.is_in_force[grant.node_index]
                    || !grant.witness_indexes.is_empty()
                    || !self.split_removals(payload.identity.author, grant, &self.current).1.is_empty()
            })
    }

    /// Returns the grants for which `removal` needs a cutoff, each with the copies of the final removals that already
    /// limit it: those that it lists, and the voided adds by its account that still authorize earlier operations.
    pub fn list_limited_grants(&self, removal: &Removal) -> Vec<(Removal, Vec<&Header>)> {
        let grants = self.list_grants(removal.account_id, removal.role);
        let grants = grants.filter(|grant| removal.grants.contains(&self.get_id(grant)));
        let confirmations = grants.flat_map(|grant| self.list_deciding_removals(removal.account_id, grant));
        let mut limited_grants = vec![(removal.clone(), confirmations.collect())];
        if self.list_grants(removal.account_id, Role::Admin).next().is_none() {
            return limited_grants;
        }
        for &account_id in self.grants.keys() {
            for add in self.list_grants(account_id, Role::Member) {
                if self.nodes[add.node_index].author() == removal.account_id
                    && let Some(removals) = self.list_voiding_removals(add).filter(|removals| !removals.is_empty())
                {
                    limited_grants
                        .push((Removal { account_id, role: add.role, grants: vec![self.get_id(add)] }, removals));
                }
            }
        }
        limited_grants
    }

    /// Returns the accounts that have had a role and are no members, ascending.
    pub fn list_former_members(&self) -> impl Iterator<Item = AccountId> {
        let account_ids = self.grants.keys().copied().filter(|id| self.members().binary_search(id).is_err());
        let logged_ids = self.log().into_iter().flat_map(|log| log.list_former_members());
        std::collections::BTreeSet::from_iter(account_ids.chain(logged_ids)).into_iter()
    }

    /// Returns the members, and the former members whose messages no complete cutoff limits yet, ascending.
    pub fn list_authors(&self) -> impl Iterator<Item = AccountId> {
        let may_write = |&account_id: &AccountId| {
            self.list_grants(account_id, Role::Member).any(|grant| {
                self.current.is_effective[grant.node_index] && !self.has_complete_cutoff(account_id, grant)
            })
        };
        self.grants.keys().copied().filter(may_write)
    }

    /// Returns the message-lane dots of the cutoffs, except those that precede every add of `account_id`.
    pub fn list_last_messages(&self, account_id: AccountId) -> impl Iterator<Item = Dot> {
        let nodes = self.nodes.iter().enumerate().filter(move |&(index, _)| {
            self.current.is_in_force[index]
                && self.list_grants(account_id, Role::Member).any(|add| !self.is_ancestor(index, add.node_index))
        });
        let dots = nodes.flat_map(|(_, node)| &node.copies).flat_map(|copy| &copy.placement.cutoff);
        dots.copied().filter(|dot| dot.stream.lane == Lane::Message && self.was_added(dot.stream.device.account_id))
    }

    /// Returns the accounts whose admin role only a published provisional removal has ended, ascending.
    pub fn list_unconfirmed_admins(&self) -> impl Iterator<Item = AccountId> {
        let is_unconfirmed = |grant: &Grant| {
            let indexes = grant.removal_indexes.iter().filter(|&&index| self.current.is_in_force[index]);
            let mut removals = indexes.map(|&index| &self.nodes[index]);
            removals.clone().any(Node::is_published) && !removals.any(Node::is_final)
        };
        // The successor of a deleted admin can confirm only the end of its membership.
        let is_confirmed_deletion = move |id| {
            self.is_deleted(id)
                && self.list_grants(id, Role::Member).all(|grant| !self.list_deciding_removals(id, grant).is_empty())
        };
        let account_ids = self.grants.keys().copied().filter(move |&id| !is_confirmed_deletion(id));
        account_ids.filter(move |&id| self.list_grants(id, Role::Admin).any(is_unconfirmed))
    }

    /// Whether a head is the final leaving of its author, which no other account's operation reveals.
    pub fn ends_with_leave(&self) -> bool {
        let mut heads = self.nodes.iter().enumerate().filter(|(_, node)| self.heads().contains(&node.id));
        heads.any(|(index, node)| {
            !node.copies[0].payload.action.is_provisional()
                && self.list_grants(node.author(), Role::Member).any(|grant| grant.removal_indexes.contains(&index))
        })
    }

    pub(super) fn find_unconfirmed_grants(&self) -> Vec<UnconfirmedGrant> {
        let grants =
            self.grants.iter().flat_map(|(&account_id, grants)| grants.iter().map(move |grant| (account_id, grant)));
        grants.filter_map(|(account_id, grant)| self.check_confirmation(account_id, grant)).collect()
    }

    fn has_complete_cutoff(&self, account_id: AccountId, grant: &Grant) -> bool {
        self.list_deciding_removals(account_id, grant).iter().any(|copy| copy.placement.is_cutoff_complete)
    }

    /// Whether another account's final removal of `grant` is not in force. `account_id` may be unable to tell, and then
    /// applies its cutoff instead of its own, until an admin's confirmation adds the one that the members apply.
    fn has_voided_confirmation(&self, account_id: AccountId, grant: &Grant) -> bool {
        let indexes = grant.removal_indexes.iter().filter(|&&index| !self.current.is_in_force[index]);
        indexes.map(|&index| &self.nodes[index]).any(|removal| removal.is_final() && removal.author() != account_id)
    }

    /// Returns `None` if `grant` of `account_id` is active or confirmed, or if this device is about to confirm it.
    fn check_confirmation(&self, account_id: AccountId, grant: &Grant) -> Option<UnconfirmedGrant> {
        let &Grant { node_index, role, .. } = grant;
        let removal_indexes = grant.removal_indexes.iter().filter(|&&index| self.current.is_in_force[index]);
        let removals: Vec<_> = removal_indexes.map(|&index| &self.nodes[index]).collect();
        let (own, others) = self.split_removals(account_id, grant, &self.current);
        let is_unconfirmed = match role {
            Role::Member => {
                self.current.is_effective[node_index]
                    && !removals.is_empty()
                    && (!self.has_complete_cutoff(account_id, grant)
                        || others.is_empty() && self.has_voided_confirmation(account_id, grant))
            }
            Role::Admin => {
                self.current.is_in_force[node_index]
                    && !(self.is_live(grant, &self.current) && self.has_role(account_id, Role::Member))
                    && others.is_empty()
                    && grant.witness_indexes.is_empty()
            }
        };
        if !is_unconfirmed || removals.iter().any(|removal| !removal.is_published()) {
            return None;
        }
        let is_final = !own.is_empty() || !others.is_empty();
        let copies = removals.iter().flat_map(|removal| removal.list_published_copies());
        let first_removal = copies.filter_map(|copy| Some((copy.time_ms()?, copy.dot().stream.device))).min();
        Some(UnconfirmedGrant {
            account_id,
            role,
            node_index,
            provisional_removal: first_removal.filter(|_| !is_final),
            confirmation_index: own.into_iter().chain(others).min().filter(|_| role == Role::Member),
            is_given_up: removals.iter().any(|removal| removal.author() == account_id),
        })
    }
}

/// Returns the member grants of `account_id` whose end `payload` confirms.
pub(super) fn list_confirmed_grants(payload: &Payload, account_id: AccountId) -> impl Iterator<Item = &MembershipId> {
    let removals = payload.action.list_member_removals();
    removals.filter(move |it| it.account_id == account_id && payload.action.is_confirmation()).flat_map(|it| &it.grants)
}
