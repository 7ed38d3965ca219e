// What both packages export.

import { Caller, roundTimeout, type WaitOptions } from "./caller.js";
import { Client } from "./client.js";
import type { AccountId, DeviceId } from "./records.js";

export type { WaitOptions } from "./caller.js";
export * from "./client.js";
export * from "./error.js";
export type { SendFileOptions } from "./files.js";
export type * from "./records.js";
export * from "./subscription.js";

export interface OpenOptions extends WaitOptions {
  /** 32 random bytes that encrypt the directory. It must be the key with which the device was created. */
  storeKey?: Uint8Array | undefined;
}

export interface CreateAccountOptions extends OpenOptions {
  /** Overrides the sign-up token of `config`. */
  token?: string;
}

export interface NewAccount {
  client: Client;
  /** Show it to the user. It is returned only once. */
  recoveryKey: string;
}

/**
 * Creates an account and its first device in `directory`. `config` is the text of the cluster's `client.toml`. After a
 * failure, the same call continues with the same account.
 */
export async function createAccount(
  directory: string,
  config: string,
  options: CreateAccountOptions = {},
): Promise<NewAccount> {
  return enrollDevice("createAccount", directory, options, config, options.token);
}

/** Creates a device, and returns the code that an existing device passes to `approveLink` within 15 minutes. */
export async function requestLink(directory: string, config: string, options: OpenOptions = {}): Promise<string> {
  const caller = new Caller(directory);
  return startHost<string>(caller, "requestLink", directory, options, [config]).finally(() => caller.close());
}

/**
 * Opens a device after `requestLink`. It waits for the approval, and fails with `link_pending` after its timeout. The
 * device's next sync requests the account's history.
 */
export async function completeLink(directory: string, options: OpenOptions = {}): Promise<Client> {
  return (await enrollDevice("completeLink", directory, options)).client;
}

/** Creates a device and adds it to the account of `recoveryKey`. Revoke the lost devices afterwards. */
export async function recoverAccount(
  directory: string,
  config: string,
  recoveryKey: string,
  options: OpenOptions = {},
): Promise<Client> {
  return (await enrollDevice("recoverAccount", directory, options, config, recoveryKey)).client;
}

/** Opens an existing device without connecting. It fails with `no_device` if `directory` has none. */
export async function openDevice(directory: string, options: OpenOptions = {}): Promise<Client> {
  return (await enrollDevice("openDevice", directory, options)).client;
}

interface OpenedDevice {
  accountId: AccountId;
  deviceId: DeviceId;
  /** Only `createAccount` has one. */
  recoveryKey: string;
}

async function enrollDevice(
  name: string,
  directory: string,
  options: OpenOptions,
  ...parameters: unknown[]
): Promise<NewAccount> {
  const caller = new Caller(directory);
  try {
    const { accountId, deviceId, recoveryKey } = await startHost<OpenedDevice>(
      caller,
      name,
      directory,
      options,
      parameters,
    );
    if (recoveryKey) await caller.call("confirmAccount");
    return { client: new Client(caller, accountId, deviceId), recoveryKey };
  } catch (error) {
    await caller.close();
    throw error;
  }
}

function startHost<T>(
  caller: Caller,
  name: string,
  directory: string,
  options: OpenOptions,
  parameters: unknown[],
): Promise<T> {
  return caller.callUntilAborted(options.signal, name, [
    directory,
    options.storeKey,
    roundTimeout(options),
    ...parameters,
  ]);
}
