//! A group's members and admins, as a pure function of its membership operations.
//!
//! The operations form a directed acyclic graph, which `graph` builds. Each grants roles, and ends grants that it names.
//! `evaluation` decides which of them count. Both read only payloads, so a view has the same members on every device,
//! whichever copies of a reissued operation it stores.
//!
//! A logged group has no such operations, and an imported one has them only from before its log. `logged` resolves the views of
//! both, and `import` and `log_choice` decide which log an imported one follows.

mod cache;
mod changes;
mod confirmations;
mod deletions;
mod evaluation;
mod graph;
mod import;
mod log_choice;
mod logged;
mod rescan;
mod withholding;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, OnceLock};

pub use cache::MembershipCache;
pub(crate) use changes::{Author, MemberChange};
use confirmations::list_confirmed_grants;
use evaluation::Evaluation;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use graph::list_required_roles;
pub(crate) use graph::{list_action_roles, list_new_roles};
pub(crate) use log_choice::{ImportContext, LogChoice};
use logged::LoggedPart;
pub(crate) use rescan::Rescan;
use ruvo_protocol::AccountId;

use crate::{Action, Header, Identity, Lane, MembershipId, Payload, Role, Stream, VersionVector, View};

/// The grants of one role that an authorization names. An account gets one for each redundant add or promotion.
const MAX_NAMED_GRANT_COUNT: usize = 32;

/// The evaluated membership operations of one group. It is empty for a direct conversation.
#[derive(Debug, Default)]
pub(crate) struct Membership {
    /// The operations that are not buffered, each after its parents.
    nodes: Vec<Node>,
    node_indexes: HashMap<MembershipId, usize>,
    /// The indexes of the operations that grant a role, by identity. Reissues share one.
    granting_indexes: HashMap<Identity, Vec<usize>>,
    /// Each account's grants ascend by `node_index`.
    grants: BTreeMap<AccountId, Vec<Grant>>,
    /// Whether the grants' `removal_indexes` and `witness_indexes` cover all of `nodes`.
    are_removals_linked: bool,
    /// The deletion notices, by the account that they name.
    notice_indexes: BTreeMap<AccountId, Vec<usize>>,
    current: Arc<Evaluation>,
    heads: View,
    members: Arc<[AccountId]>,
    successor: Option<AccountId>,
    cached_views: Mutex<Vec<(View, Arc<Evaluation>)>>,
    logged: Option<LoggedPart>,
}

#[derive(Debug)]
struct Node {
    id: MembershipId,
    /// Not empty.
    copies: Vec<Arc<Header>>,
    /// The indexes of the operations in its view and its authorization.
    parents: Vec<usize>,
    /// The length of the longest path to an operation without parents.
    depth: usize,
    /// The indexes of the operations in its authorization that made its author an admin, if it needs that role.
    admin_grant_indexes: Vec<usize>,
    is_valid: bool,
    /// Computed on first use, which only removals and admin grants have.
    ancestors: OnceLock<FixedBitSet>,
}

#[derive(Debug)]
struct Grant {
    node_index: usize,
    role: Role,
    /// The valid operations that end the grant while they are in force.
    removal_indexes: Vec<usize>,
    /// For an admin grant that its holder gave up, the valid operations of other accounts that confirm that.
    witness_indexes: Vec<usize>,
    /// For an ended member grant of the local account, the buffered confirmations of other accounts that list it.
    buffered_confirmations: Vec<Arc<Header>>,
}

/// Whether an operation's author was allowed to create it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Authority {
    Granted,
    /// The operation is unauthorized, or voided by a removal.
    Denied,
    /// A membership operation in its authorization is missing or buffered.
    Unknown,
}

impl Membership {
    /// Evaluates a group's membership operations.
    pub fn build<'a>(headers: impl IntoIterator<Item = &'a Arc<Header>>) -> Self {
        let mut membership = Self::default();
        membership.build_graph(headers);
        membership.current = Arc::new(membership.evaluate(0..membership.nodes.len()));
        membership.heads = membership.find_heads();
        membership.members = membership.collect_members(std::slice::from_ref(&membership.current));
        membership.successor = membership.find_successor(&membership.current);
        membership
    }

    /// Evaluates only the published operations. Returns `None` if there are no others, or if the group has a log.
    pub fn exclude_pending_operations(&self) -> Option<Self> {
        let published_copies = self.nodes.iter().flat_map(|node| &node.copies).filter(|copy| copy.is_published());
        (self.logged.is_none() && !self.nodes.iter().all(Node::is_published)).then(|| Self::build(published_copies))
    }

    /// The view that has the same members as the whole set of operations.
    pub fn heads(&self) -> &View {
        self.logged.as_ref().map_or(&self.heads, |logged| &logged.view)
    }

    /// The current members, ascending.
    pub fn members(&self) -> &Arc<[AccountId]> {
        self.logged.as_ref().map_or(&self.members, |logged| &logged.members)
    }

    /// Whether the membership operation `id` is stored and not buffered.
    pub fn contains(&self, id: &MembershipId) -> bool {
        self.node_indexes.contains_key(id) || self.find_log(std::slice::from_ref(id)).is_some()
    }

    /// Whether `account_id` currently has `role`.
    pub fn has_role(&self, account_id: AccountId, role: Role) -> bool {
        if let Some(log) = self.log() {
            return log.roster().is_admin(account_id) || role == Role::Member && log.roster().is_member(account_id);
        }
        self.list_live_grants(account_id, role, &self.current).next().is_some()
    }

    /// Whether `account_id` is a member, or acts as an admin, by the membership operations alone.
    fn has_graph_role(&self, account_id: AccountId, role: Role) -> bool {
        let has_grant = self.list_live_grants(account_id, role, &self.current).next().is_some();
        self.is_member_in(account_id, &self.current) && (has_grant || self.successor == Some(account_id))
    }

    /// Whether the log or [an operation](Self::was_added_by_operation) has added `account_id`.
    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.was_added_by_operation(account_id) || self.log().is_some_and(|log| log.was_added(account_id))
    }

    /// Whether any valid operation that is not pending added `account_id`.
    pub fn was_added_by_operation(&self, account_id: AccountId) -> bool {
        self.list_published_adds(account_id).next().is_some()
    }

    /// The accounts for which [`Self::was_added`] holds.
    pub fn list_added_accounts(&self) -> BTreeSet<AccountId> {
        let account_ids = self.grants.keys().copied().filter(|&account_id| self.was_added_by_operation(account_id));
        account_ids.chain(self.log().into_iter().flat_map(|log| log.list_added_accounts())).collect()
    }

    /// The operations that authorize what `account_id` does as a member.
    pub fn list_authorization(&self, account_id: AccountId) -> Vec<MembershipId> {
        let grants = self.list_live_grants(account_id, Role::Member, &self.current);
        limit_named_grants(grants.map(|grant| self.get_id(grant)).collect())
    }

    /// The operations that authorize a change of members by the admin `account_id`. A grant that descends from another
    /// is left out, because naming it would lower the author's rank.
    pub fn list_admin_authorization(&self, account_id: AccountId) -> Vec<MembershipId> {
        let indexes =
            [Role::Member, Role::Admin].into_iter().flat_map(|role| self.list_earliest_grants(account_id, role));
        indexes.map(|index| self.nodes[index].id).collect()
    }

    /// Whether the admin `author` may remove `account_id` or end its role as an admin.
    pub fn may_remove(&self, author: AccountId, account_id: AccountId) -> bool {
        if let Some(log) = self.log() {
            return log.roster().may_remove(author, account_id);
        }
        let author_grants = self.list_rank_grants(author);
        let is_in_view = |index| self.expand_view(&self.heads).is_some_and(|view| view.contains(index));
        let grants = self.list_grants(account_id, Role::Admin);
        let mut grants = grants.filter(|grant| self.prevents_removal(grant) && is_in_view(grant.node_index));
        author == account_id || grants.all(|grant| self.outranks(&author_grants, grant.node_index))
    }

    /// The operations whose grant of `role` to `account_id` is not ended. It includes voided ones, which a later
    /// removal may restore.
    pub fn list_unended_grants(&self, account_id: AccountId, role: Role) -> Vec<MembershipId> {
        let grants = self.list_grants(account_id, role).filter(|grant| !self.current.ends_grant(grant));
        grants.map(|grant| self.get_id(grant)).collect()
    }

    /// Whether `account_id` is in every audience that includes `other_id`: it was a member at each add of that account,
    /// and was never removed.
    pub fn is_in_all_audiences_of(&self, account_id: AccountId, other_id: AccountId) -> bool {
        if let Some(logged) = &self.logged {
            let mut logs = logged.list_logs().filter(|log| log.was_added(other_id)).chain([&*logged.log]);
            let is_covered = logs.all(|log| log.covers_membership_of(account_id, other_id));
            if !is_covered || !self.was_added_by_operation(other_id) {
                return is_covered;
            }
        }
        let is_member_at = |add| self.is_in_audience(&[vec![self.get_id(add)]], account_id) == Some(true);
        self.has_role(account_id, Role::Member)
            && self.list_grants(account_id, Role::Member).all(|grant| grant.removal_indexes.is_empty())
            && self.list_grants(other_id, Role::Member).all(is_member_at)
    }

    /// Whether `account_id` may currently manage the members, if necessary after a claim.
    pub fn is_admin(&self, account_id: AccountId) -> bool {
        self.is_successor(account_id)
            || (self.has_role(account_id, Role::Member) && self.has_role(account_id, Role::Admin))
    }

    /// Whether `account_id` acts as the admin because no member has that role.
    pub fn is_successor(&self, account_id: AccountId) -> bool {
        self.logged.is_none() && self.successor == Some(account_id)
    }

    /// Whether a stored operation that names an add of `account_id` can be voided now.
    pub fn may_void(&self, account_id: AccountId) -> bool {
        self.list_grants(account_id, Role::Member).any(|grant| !self.is_live(grant, &self.current))
    }

    /// Whether the grants that `action` lists are ended.
    pub fn has_ended_grants(&self, action: &Action) -> bool {
        action.removals().iter().all(|removal| {
            let unended_ids = BTreeSet::from_iter(self.list_unended_grants(removal.account_id, removal.role));
            !removal.grants.iter().any(|id| unended_ids.contains(id))
        })
    }

    /// Whether a successor has ever claimed the admin role.
    pub fn has_claim(&self) -> bool {
        self.nodes.iter().any(|node| node.is_valid && node.payload().is_claim())
    }

    /// The sets of overwritten conversation state that the adds of `account_id` omit, each with whether the add is
    /// effective.
    pub fn list_omitted_state(&self, account_id: AccountId) -> impl Iterator<Item = (&VersionVector, bool)> {
        self.list_grants(account_id, Role::Member).flat_map(|grant| {
            let copies = self.nodes[grant.node_index].copies.iter();
            copies.map(|copy| (&copy.placement.omitted, self.current.is_effective[grant.node_index]))
        })
    }

    /// The ranges of the writes that an add of `account_id` lists as current beside overwritten ones, if their author has a
    /// final removal, and no operation follows both that and the add. Before such a one, an admin repeats omitted values.
    pub fn list_contested_state(&self, account_id: AccountId) -> Vec<(Stream, RangeInclusive<u64>)> {
        let mut ranges = Vec::new();
        for add in self.list_live_grants(account_id, Role::Member, &self.current).filter(|_| self.heads.len() > 1) {
            let mut views: Vec<_> = self.heads.iter().filter_map(|&head| self.expand_view(&[head])).collect();
            views.retain(|view| view.contains(add.node_index));
            let has_concurrent_removal = |author| {
                let grants = self.list_grants(author, Role::Member);
                let mut indexes = grants.flat_map(|grant| &grant.removal_indexes);
                indexes.any(|&index| self.nodes[index].is_final() && views.iter().all(|view| !view.contains(index)))
            };
            for copy in self.nodes[add.node_index].list_published_copies().filter(|it| !it.placement.omitted.is_empty())
            {
                let current_ranges = copy.placement.current_state.list_ranges();
                ranges.extend(current_ranges.filter(|(stream, _)| has_concurrent_removal(stream.device.account_id)));
            }
        }
        ranges
    }

    /// Decides on an operation that is not a membership operation.
    pub fn check_authority(&self, header: &Header) -> Authority {
        let payload = &header.payload;
        if payload.direct_peer.is_some() || payload.lane == Lane::Private {
            Authority::Granted
        } else if self.logged.as_ref().is_some_and(|it| it.choice.is_none() || payload.has_logged_views()) {
            self.check_logged_authority(header)
        } else if !payload.authorization.iter().all(|id| self.contains(id)) {
            Authority::Unknown
        } else if self.is_authorized(header) {
            Authority::Granted
        } else {
            Authority::Denied
        }
    }

    /// The accounts that are members in all views of `audience`, ascending, or `None` if a view is incomplete.
    pub fn list_audience(&self, audience: &[View]) -> Option<Arc<[AccountId]>> {
        if audience.iter().all(|view| view == self.heads()) {
            return Some(self.members().clone());
        }
        let list_accounts = |view: &View| match self.find_log(view) {
            Some(log) => log.list_audience(std::slice::from_ref(view)),
            None => Some(self.collect_members(&[self.evaluate_view(view)?])),
        };
        let (first, others) = (list_accounts(&audience[0])?, audience[1..].iter().map(list_accounts));
        let others: Vec<_> = others.collect::<Option<_>>()?;
        Some(first.iter().copied().filter(|id| others.iter().all(|ids| ids.binary_search(id).is_ok())).collect())
    }

    /// Whether `account_id` is a member in all views of `audience`, or `None` if a view is incomplete.
    pub fn is_in_audience(&self, audience: &[View], account_id: AccountId) -> Option<bool> {
        audience.iter().try_fold(!audience.is_empty(), |is_included, view| {
            let is_member = match self.find_log(view) {
                Some(log) => log.is_in_audience(std::slice::from_ref(view), account_id)?,
                None => self.is_member_in(account_id, &*self.evaluate_view(view)?),
            };
            Some(is_member && is_included)
        })
    }

    /// Whether `account_id` may receive a control operation: as a member, or as a former member if the operation's
    /// author did not know of what ended its membership, or confirms that end. State that was overwritten before its add
    /// is excluded.
    pub fn may_read_control(&self, header: &Header, account_id: AccountId) -> bool {
        let is_member = self.list_published_adds(account_id).any(|add| self.is_live(add, &self.current));
        // An account that an entry has added again needs the ancestors of the confirmation of its removal.
        if header.payload.is_membership_operation()
            && self.was_added_by_operation(account_id)
            && self.log().is_some_and(|log| log.roster().is_member(account_id))
        {
            return true;
        }
        // A removed admin must not be able to keep state from a member.
        let is_omitted = |(omitted, is_effective): (&VersionVector, _)| {
            (is_effective || !is_member) && omitted.contains(header.dot())
        };
        if !header.payload.is_membership_operation() && self.list_omitted_state(account_id).any(is_omitted) {
            return false;
        }
        // The missing part of its view may remove the account.
        let has_complete_view = header.payload.audience.iter().flatten().all(|id| self.contains(id));
        if matches!(header.payload.action, Action::SetState { .. }) && !has_complete_view {
            return false;
        }
        if is_member {
            return true;
        }
        if self.is_withheld(header, account_id) {
            return false;
        }
        let payload = &header.payload;
        let is_member_in = |view: &View| self.is_in_audience(std::slice::from_ref(view), account_id) == Some(true);
        let mut view = payload.audience.first().cloned().unwrap_or_default();
        is_member_in(&view) || {
            view.extend(self.list_published_adds(account_id).map(|add| self.get_id(add)));
            is_member_in(&view)
                || self.precedes_removals(payload, account_id)
                || self.precedes_add(header, account_id)
                || (self.was_added(account_id) && list_confirmed_grants(payload, account_id).next().is_some())
        }
    }

    /// Whether `header` is an ancestor of an add of `account_id`, which cannot apply the add without it.
    fn precedes_add(&self, header: &Header, account_id: AccountId) -> bool {
        let index = self.node_indexes.get(&header.compute_membership_id());
        index.is_some_and(|&index| {
            self.list_published_adds(account_id).any(|add| self.is_ancestor(index, add.node_index))
        })
    }

    /// Whether `account_id` has an effective add of which the author of `payload` knew no removal that is in force now.
    /// A removal that it did know may have lost its force, and the account was then sent operations that depend on it.
    /// For a membership operation only a final removal counts, because the account must apply the confirmation.
    fn precedes_removals(&self, payload: &Payload, account_id: AccountId) -> bool {
        let Some(view) = payload.audience.first().and_then(|view| self.expand_view(view)) else { return false };
        self.list_published_adds(account_id).any(|grant| {
            self.current.is_effective[grant.node_index]
                && !grant.removal_indexes.iter().any(|&index| {
                    self.current.is_in_force[index]
                        && view.contains(index)
                        && !(payload.is_membership_operation() && self.nodes[index].payload().action.is_provisional())
                })
        })
    }

    /// Returns the maximal operations among those that affect the members. Leaving out the others keeps a removed
    /// member's operations, which few devices store, and actions of later versions from becoming dependencies.
    fn find_heads(&self) -> View {
        self.find_heads_among(|_| true)
    }

    /// Returns `view` together with the operations that were uploaded before `timestamp`.
    pub fn extend_view(&self, mut view: View, timestamp: u64) -> View {
        let Some(known_indexes) = self.expand_view(&view) else { return view };
        let is_earlier = |node: &Node| node.copies.iter().any(|copy| copy.position().timestamp < timestamp);
        let heads = self.find_heads_among(is_earlier).into_iter();
        view.extend(heads.filter(|id| !known_indexes.contains(self.node_indexes[id])));
        view.sort();
        view
    }

    fn find_heads_among(&self, is_selected: impl Fn(&Node) -> bool) -> View {
        let mut is_ancestor = vec![false; self.nodes.len()];
        let mut heads = View::new();
        let witness_indexes: FixedBitSet =
            self.grants.values().flatten().flat_map(|grant| &grant.witness_indexes).copied().collect();
        for (index, node) in self.nodes.iter().enumerate().rev() {
            let is_removal = !node.payload().action.removals().is_empty();
            // These count without being in force.
            let is_evidence = witness_indexes.contains(index) || self.may_refute_claim(node);
            let is_head = !is_ancestor[index]
                && is_selected(node)
                && (self.current.is_effective[index] || (self.current.is_in_force[index] && is_removal) || is_evidence)
                && !node.copies[0].has_unknown_action();
            if is_head {
                heads.push(node.id);
            }
            if is_head || is_ancestor[index] {
                node.parents.iter().for_each(|&parent| is_ancestor[parent] = true);
            }
        }
        heads.sort();
        heads
    }

    /// The indexes of the admin grants that [`Self::list_admin_authorization`] names, which determine the admin's rank.
    /// They include an ended one if its operation also made the account a member.
    fn list_rank_grants(&self, account_id: AccountId) -> Vec<usize> {
        let authorization = self.list_admin_authorization(account_id);
        let grants =
            self.list_grants(account_id, Role::Admin).filter(|grant| authorization.contains(&self.get_id(grant)));
        grants.map(|grant| grant.node_index).collect()
    }

    /// The indexes of the current grants of `role` to `account_id` that descend from none of the others.
    fn list_earliest_grants(&self, account_id: AccountId, role: Role) -> Vec<usize> {
        let indexes: Vec<_> =
            self.list_live_grants(account_id, role, &self.current).map(|grant| grant.node_index).collect();
        let descendants = self.list_descendants(&indexes);
        limit_named_grants(indexes.into_iter().filter(|&index| !descendants.contains(index)).collect())
    }

    /// Whether only an admin that outranks the admin `grant` can remove its account.
    fn prevents_removal(&self, grant: &Grant) -> bool {
        !self.current.ends_grant(grant) && self.has_rank(grant.node_index, &self.current)
    }

    fn collect_members(&self, evaluations: &[Arc<Evaluation>]) -> Arc<[AccountId]> {
        let is_member = |account_id: &AccountId| evaluations.iter().all(|view| self.is_member_in(*account_id, view));
        self.grants.keys().copied().filter(is_member).collect()
    }

    fn is_member_in(&self, account_id: AccountId, evaluation: &Evaluation) -> bool {
        self.list_live_grants(account_id, Role::Member, evaluation).next().is_some()
    }

    fn list_live_grants(
        &self,
        account_id: AccountId,
        role: Role,
        evaluation: &Evaluation,
    ) -> impl Iterator<Item = &Grant> {
        self.list_grants(account_id, role).filter(|grant| self.is_live(grant, evaluation))
    }

    /// A pending add entitles its accounts to nothing, because it can still be cancelled or fail.
    fn list_published_adds(&self, account_id: AccountId) -> impl Iterator<Item = &Grant> {
        let adds = self.list_grants(account_id, Role::Member);
        adds.filter(|add| self.nodes[add.node_index].is_published())
    }

    fn list_grants(&self, account_id: AccountId, role: Role) -> impl Iterator<Item = &Grant> {
        self.grants.get(&account_id).into_iter().flatten().filter(move |grant| grant.role == role)
    }

    fn get_id(&self, grant: &Grant) -> MembershipId {
        self.nodes[grant.node_index].id
    }
}

/// Keeps the first and the last of an account's `grants`, which are in topological order. One grant suffices for an
/// operation. The first ones survive the removal of their authors, and the last ones a concurrent removal of the account.
fn limit_named_grants<T>(mut grants: Vec<T>) -> Vec<T> {
    if grants.len() > MAX_NAMED_GRANT_COUNT {
        grants.drain(MAX_NAMED_GRANT_COUNT / 2..grants.len() - MAX_NAMED_GRANT_COUNT / 2);
    }
    grants
}

impl Node {
    fn payload(&self) -> &Payload {
        &self.copies[0].payload
    }

    fn author(&self) -> AccountId {
        self.payload().identity.author
    }

    /// Whether its removals void the operations that they do not spare.
    fn is_final(&self) -> bool {
        !self.payload().action.is_provisional() && self.is_published()
    }

    fn is_published(&self) -> bool {
        self.list_published_copies().next().is_some()
    }

    fn list_published_copies(&self) -> impl Iterator<Item = &Header> {
        self.copies.iter().map(Arc::as_ref).filter(|copy| copy.is_published())
    }
}
