// The blocked accounts. The relay has the list, so it needs a connection.

import { useEffect, useState } from "preact/hooks";
import type { AccountId } from "ruvo-web";

import { useModel } from "./model.js";
import { ActionButton, useAction } from "./widgets.js";

function useBlockedAccounts() {
  const { client } = useModel();
  const [blockedIds, setBlockedIds] = useState<AccountId[]>();
  const { runAction, errorView } = useAction();
  const loadList = () => client.listBlockedAccounts().then(setBlockedIds);
  useEffect(() => runAction(loadList), []);
  const setBlocked = (accountId: AccountId, isBlocked: boolean) =>
    client.setBlocked(accountId, isBlocked).then(loadList);
  return { blockedIds, setBlocked, errorView };
}

export function BlockButton({ accountId }: { accountId: AccountId }) {
  const { blockedIds, setBlocked, errorView } = useBlockedAccounts();
  if (!blockedIds) return <>{errorView}</>;
  return blockedIds.includes(accountId) ? (
    <ActionButton action={() => setBlocked(accountId, false)}>Unblock</ActionButton>
  ) : (
    <ActionButton action={() => setBlocked(accountId, true)} question="Get no further messages from this account?">
      Block
    </ActionButton>
  );
}

export function BlockedAccounts() {
  const model = useModel();
  const { blockedIds, setBlocked } = useBlockedAccounts();
  if (!blockedIds?.length) return null;
  return (
    <>
      <h3>Blocked accounts</h3>
      <ul class="rows">
        {blockedIds.map((accountId) => (
          <li key={accountId}>
            <span>
              <bdi>{model.getName(accountId)}</bdi>
            </span>
            <ActionButton action={() => setBlocked(accountId, false)}>Unblock</ActionButton>
          </li>
        ))}
      </ul>
    </>
  );
}
