/** Why a call failed. A failed call leaves the store consistent, and the outbox keeps its operations. */
export class RuvoError extends Error {
  override readonly name = "RuvoError";
  /** A stable identifier of the cause, such as `timeout` or `not_admin`. It is the `code` of the command line. */
  readonly code: string;

  constructor(code: string, message: string) {
    super(message);
    this.code = code;
  }
}
