//! Checks the candidate rules for a removal in every interleaving with one message of the removed account.
//!
//! `journal/two-step-removal.md` discusses the result.

use itertools::Itertools;
use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Draft};

/// An operation is accepted when it is in the mailboxes of all recipients, which precedes its acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// The admin applies its mailbox and seals the removal.
    SealRemoval,
    AcceptRemoval,
    /// The admin applies its mailbox again and seals the confirmation.
    SealConfirmation,
    AcceptConfirmation,
    SealMessage,
    AcceptMessage,
    /// Another member applies its mailbox in order, and extends the cutoff to what it displayed before the removal.
    ExtendCutoff,
}

/// Each pair is a step and one that cannot precede it.
const DEPENDENCIES: [(Step, Step); 5] = [
    (Step::SealRemoval, Step::AcceptRemoval),
    (Step::AcceptRemoval, Step::SealConfirmation),
    (Step::SealConfirmation, Step::AcceptConfirmation),
    (Step::SealMessage, Step::AcceptMessage),
    (Step::AcceptRemoval, Step::ExtendCutoff),
];

#[derive(Clone, Copy, Debug)]
enum Rule {
    /// The cutoff is what the admin had applied when it sealed the removal.
    AppliedCutoff,
    /// The timestamps that the two authors chose decide.
    AuthorTime,
    /// Unforgeable times of acceptance decide. The clocks of the two accounts' shards differ by up to `max_skew` steps.
    AcceptanceTime {
        max_skew: isize,
    },
    MemberExtension,
    TwoSteps,
}

#[derive(Debug)]
struct Trace {
    steps: Vec<Step>,
    /// Whether the removed account claims a timestamp from before all steps.
    is_backdated: bool,
}

impl Trace {
    fn list_all() -> Vec<Self> {
        let steps = DEPENDENCIES.into_iter().flat_map(<[Step; 2]>::from).unique().collect_vec();
        let traces = steps.iter().copied().permutations(steps.len()).cartesian_product([false, true]);
        let traces = traces.map(|(steps, is_backdated)| Self { steps, is_backdated });
        traces.filter(|trace| DEPENDENCIES.iter().all(|&(first, second)| trace.is_before(first, second))).collect()
    }

    fn find_time(&self, step: Step) -> isize {
        self.steps.iter().position(|&other| other == step).expect("a trace has every step") as isize
    }

    fn is_before(&self, first: Step, second: Step) -> bool {
        self.find_time(first) < self.find_time(second)
    }

    /// Whether a device with all operations that are accepted at `time` hides the message.
    fn is_hidden(&self, rule: Rule, skew: isize, time: isize) -> bool {
        let has_occurred = |step| self.find_time(step) <= time;
        let is_accepted_before = |step| self.is_before(Step::AcceptMessage, step);
        let is_spared = match rule {
            Rule::AppliedCutoff => false,
            Rule::AuthorTime => self.is_backdated || self.is_before(Step::SealMessage, Step::SealRemoval),
            Rule::AcceptanceTime { .. } => {
                self.find_time(Step::AcceptMessage) + skew < self.find_time(Step::AcceptRemoval)
            }
            Rule::MemberExtension => has_occurred(Step::ExtendCutoff) && is_accepted_before(Step::AcceptRemoval),
            Rule::TwoSteps => !has_occurred(Step::AcceptConfirmation) || is_accepted_before(Step::SealConfirmation),
        };
        has_occurred(Step::AcceptRemoval) && !is_accepted_before(Step::SealRemoval) && !is_spared
    }
}

/// Returns the number of traces that ever hide a message which was accepted before the removal, and of those that finally
/// show one which was sealed after the admin's last step.
fn count_violations(traces: &[Trace], rule: Rule) -> (usize, usize) {
    let max_skew = if let Rule::AcceptanceTime { max_skew } = rule { max_skew } else { 0 };
    let last_time = traces[0].steps.len() as isize - 1;
    let hides_earlier = |trace: &&Trace| {
        trace.is_before(Step::AcceptMessage, Step::AcceptRemoval)
            && (0..=last_time).any(|time| trace.is_hidden(rule, max_skew, time))
    };
    let shows_later = |trace: &&Trace| {
        trace.is_before(Step::AcceptConfirmation, Step::SealMessage) && !trace.is_hidden(rule, -max_skew, last_time)
    };
    (traces.iter().filter(hides_earlier).count(), traces.iter().filter(shows_later).count())
}

#[test]
fn only_two_steps_are_correct_without_equal_clocks() {
    let traces = Trace::list_all();
    for (rule, expected_violations) in [
        (Rule::AppliedCutoff, (true, false)),
        (Rule::AuthorTime, (true, true)),
        (Rule::AcceptanceTime { max_skew: 0 }, (false, false)),
        (Rule::AcceptanceTime { max_skew: 1 }, (true, false)),
        (Rule::AcceptanceTime { max_skew: 7 }, (true, true)),
        (Rule::MemberExtension, (true, false)),
        (Rule::TwoSteps, (false, false)),
    ] {
        let (hidden_count, shown_count) = count_violations(&traces, rule);
        println!("{rule:?}: hidden_count {hidden_count}, shown_count {shown_count} of {} traces", traces.len());
        assert_eq!((hidden_count > 0, shown_count > 0), expected_violations, "{rule:?}");
    }
}

#[test]
fn engine_follows_the_two_step_rule_in_every_trace() {
    for trace in Trace::list_all() {
        let [mut admin, mut author, mut reader] = [0, 1, 2].map(|account_number| TestDevice::new(account_number, 1));
        let members = vec![author.account_id(), reader.account_id()];
        let (conversation_id, mut accepted) = admin.publish_draft(Draft::CreateGroup { members }, 1);
        author.receive(&accepted);
        let change = Change::RemoveMembers(vec![author.account_id()]);
        let mut handles = admin.create(Draft::Change { conversation_id, change }, 1).expect("it is an admin").handles;
        let (mut removal_step, mut message) = (None, None);
        for (time, &step) in trace.steps.iter().enumerate() {
            let time_ms = 10 + time as u64;
            match step {
                Step::SealRemoval | Step::SealConfirmation => {
                    admin.receive(&accepted);
                    removal_step = Some(admin.seal(handles.remove(0), time_ms).operation);
                }
                Step::SealMessage => {
                    message =
                        Some(author.send_text(conversation_id, "m", if trace.is_backdated { 2 } else { time_ms }));
                }
                Step::AcceptRemoval | Step::AcceptConfirmation => accepted.extend(removal_step.take()),
                Step::AcceptMessage => accepted.extend(message.take()),
                Step::ExtendCutoff => {}
            }
            reader.receive(&accepted);
            let is_expected =
                !trace.is_before(step, Step::AcceptMessage) && !trace.is_hidden(Rule::TwoSteps, 0, time as isize);
            assert_eq!(reader.read_messages(conversation_id).len(), usize::from(is_expected), "{step:?} of {trace:?}");
        }
    }
}
