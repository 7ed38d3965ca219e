// The dialogs that start a conversation, and the one that shows or changes its members.

import { useState } from "preact/hooks";
import type { AccountId, ConversationId, Member } from "ruvo-web";

import { BlockButton, BlockedAccounts } from "./blocks.js";
import { type Model, type TitledConversation, useModel } from "./model.js";
import { ActionButton, CopyableText, Dialog, Field, Form } from "./widgets.js";

const VERIFICATION_TIMEOUT_MS = 10_000;

interface CreationProps {
  onClose: (createdId?: ConversationId) => void;
}

/** Returns the IDs in a typed `text`, once the relay has confirmed that they exist. */
async function verifyTypedIds(model: Model, text: string): Promise<AccountId[]> {
  const accountIds = text
    .toLowerCase()
    .split(/[\s,]+/)
    .filter(Boolean);
  const invalidId = accountIds.find((accountId) => !/^[0-9a-f]{32}$/.test(accountId));
  if (invalidId) throw new Error(`“${invalidId}” is not an account ID, which has 32 digits and letters`);
  if (accountIds.includes(model.client.accountId)) throw new Error("that is your own account ID");
  if (accountIds.length > 0) await model.client.verifyAccounts(accountIds, { timeoutMs: VERIFICATION_TIMEOUT_MS });
  return accountIds;
}

export function ContactDialog({ onClose }: CreationProps) {
  const model = useModel();
  const addContact = async (getValues: (name: string) => string[]) => {
    const [accountId, ...others] = await verifyTypedIds(model, getValues("accountId").join());
    if (!accountId || others.length > 0) throw new Error("enter one account ID");
    const { conversationId } = await model.client.openDirectConversation(accountId);
    const name = getValues("name").join();
    if (name) await model.setTitle(conversationId, false, name);
    onClose(conversationId);
  };
  return (
    <Dialog title="Add a contact" onClose={() => onClose()}>
      <Form submitLabel="Add" onSubmit={addContact}>
        <Field label="Their account ID" name="accountId" />
        <Field label="Name, which only you see" name="name" isOptional />
      </Form>
      <BlockedAccounts />
    </Dialog>
  );
}

function MemberChoice({ contactIds }: { contactIds: AccountId[] }) {
  const model = useModel();
  return (
    <>
      {contactIds.map((accountId) => (
        <label class="choice" key={accountId}>
          <input type="checkbox" name="contact" value={accountId} /> <bdi>{model.getName(accountId)}</bdi>
        </label>
      ))}
      <Field label="Other members' account IDs" name="others" isOptional />
    </>
  );
}

async function readMemberChoice(model: Model, getValues: (name: string) => string[]): Promise<AccountId[]> {
  return [...new Set([...getValues("contact"), ...(await verifyTypedIds(model, getValues("others").join()))])];
}

export function GroupDialog({ contactIds, onClose }: CreationProps & { contactIds: AccountId[] }) {
  const model = useModel();
  const createGroup = async (getValues: (name: string) => string[]) => {
    const { conversationId } = await model.client.createGroup(await readMemberChoice(model, getValues));
    await model.setTitle(conversationId, true, getValues("title").join());
    onClose(conversationId);
  };
  return (
    <Dialog title="New group" onClose={() => onClose()}>
      <Form submitLabel="Create" onSubmit={createGroup}>
        <Field label="Title" name="title" />
        <MemberChoice contactIds={contactIds} />
      </Form>
    </Dialog>
  );
}

interface DetailsProps {
  conversation: TitledConversation;
  members: Member[];
  contactIds: AccountId[];
  onClose: () => void;
}

export function DetailsDialog(props: DetailsProps) {
  const model = useModel();
  const { id, isGroup, title, directPeer } = props.conversation;
  return (
    <Dialog title={isGroup ? "Group" : "Contact"} onClose={props.onClose}>
      <Form submitLabel="Rename" onSubmit={(getValues) => model.setTitle(id, isGroup, getValues("title").join())}>
        <Field label={isGroup ? "Title" : "Name, which only you see"} name="title" value={title} />
      </Form>
      {isGroup && <GroupMembers {...props} />}
      {directPeer && <ContactDetails accountId={directPeer} />}
    </Dialog>
  );
}

function ContactDetails({ accountId }: { accountId: AccountId }) {
  const { client } = useModel();
  const [safetyNumber, setSafetyNumber] = useState<string>();
  return (
    <>
      <h3>Account ID</h3>
      <CopyableText label="Account ID" text={accountId} />
      <h3>Safety number</h3>
      <p>If you both see the same digits, you have the right account, and the relay hides no device from you.</p>
      {safetyNumber ? (
        <output>{safetyNumber}</output>
      ) : (
        <ActionButton action={() => client.computeSafetyNumber(accountId).then(setSafetyNumber)}>Show</ActionButton>
      )}
      <BlockButton accountId={accountId} />
    </>
  );
}

function GroupMembers({ conversation: { id }, members, contactIds }: DetailsProps) {
  const model = useModel();
  const { client } = model;
  const isAdmin = members.some((member) => member.accountId === client.accountId && member.isAdmin);
  const addMembers = async (getValues: (name: string) => string[]) => {
    const accountIds = await readMemberChoice(model, getValues);
    if (accountIds.length === 0) throw new Error("choose a contact, or enter an account ID");
    await client.addMembers(id, accountIds);
  };
  return (
    <>
      <h3>Members</h3>
      <ul class="rows">
        {members.map((member) => {
          const [accountIds, name] = [[member.accountId], model.getName(member.accountId)];
          const isSelf = member.accountId === client.accountId;
          return (
            <li key={member.accountId}>
              <span>
                <bdi>{name}</bdi> {member.isAdmin && <small>Admin</small>}
              </span>
              {isAdmin && !isSelf && (
                <ActionButton
                  action={() =>
                    member.isAdmin ? client.removeAdmins(id, accountIds) : client.addAdmins(id, accountIds)
                  }
                >
                  {member.isAdmin ? "Dismiss as admin" : "Make admin"}
                </ActionButton>
              )}
              {(isAdmin || isSelf) && (
                <ActionButton
                  action={() => client.removeMembers(id, accountIds)}
                  question={isSelf ? "Leave this group?" : `Remove ${name}?`}
                >
                  {isSelf ? "Leave" : "Remove"}
                </ActionButton>
              )}
            </li>
          );
        })}
      </ul>
      {isAdmin && (
        <Form submitLabel="Add members" onSubmit={addMembers}>
          <MemberChoice
            contactIds={contactIds.filter((accountId) => members.every((member) => member.accountId !== accountId))}
          />
        </Form>
      )}
    </>
  );
}
