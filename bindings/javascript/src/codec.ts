// The JSON of requests and responses, in which `{"$bytes"}` is a Uint8Array and `{"$date"}` is a Date. No key of either
// comes from a user. `crates/ruvo-js/src/values.rs` is the other side.

import { RuvoError } from "./error.js";

/** Keeps the argument list of `String.fromCharCode` short. */
const CHUNK_BYTES = 8192;

export function encodeRequest(name: string, parameters: unknown[]): string {
  return JSON.stringify([name, parameters], function (this: Record<string, unknown>, key, value: unknown) {
    // `value` is the result of `toJSON`, which a Date and a Buffer have.
    const original = this[key];
    if (original instanceof Uint8Array) return { $bytes: encodeBase64(original) };
    if (original instanceof Date) return { $date: original.getTime() };
    // A lone surrogate has no UTF-8 form. `TextEncoder` replaces it too.
    return typeof value === "string" ? value.toWellFormed() : value;
  });
}

/** Returns the result in `response`, or throws its error. */
export function decodeResponse(response: string): unknown {
  const { result, error } = JSON.parse(response) as { result?: unknown; error?: { code: string; message: string } };
  if (error) throw new RuvoError(error.code, error.message);
  return decodeValue(result);
}

function decodeValue(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  const fields = value as Record<string, unknown>;
  if (typeof fields.$date === "number") return new Date(fields.$date);
  if (typeof fields.$bytes === "string") return decodeBase64(fields.$bytes);
  for (const key of Object.keys(fields)) fields[key] = decodeValue(fields[key]);
  return fields;
}

function encodeBase64(bytes: Uint8Array): string {
  let binary = "";
  for (let offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
    binary += String.fromCharCode(...bytes.subarray(offset, offset + CHUNK_BYTES));
  }
  return btoa(binary);
}

function decodeBase64(text: string): Uint8Array {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < binary.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}
