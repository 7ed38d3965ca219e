import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef, useState } from "preact/hooks";

/** Returns the error's message as a sentence. */
export function describeError(error: unknown): string {
  const message = error instanceof Error ? error.message : String(error);
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}

/** Runs one action at a time, and keeps its error for display. */
export function useAction() {
  const [isRunning, setRunning] = useState(false);
  const [error, setError] = useState<string>();
  const runAction = (action: () => Promise<unknown>) => {
    if (isRunning) return;
    setRunning(true);
    setError(undefined);
    action()
      .catch((error: unknown) => setError(describeError(error)))
      .finally(() => setRunning(false));
  };
  return {
    runAction,
    isRunning,
    errorView: error && (
      <p class="error" role="alert">
        {error}
      </p>
    ),
  };
}

/** A form whose `onSubmit` gets the trimmed values of each field. It is cleared after a success. */
export function Form(props: {
  submitLabel: string;
  onSubmit: (getValues: (name: string) => string[]) => Promise<unknown>;
  children?: ComponentChildren;
}) {
  const { runAction, isRunning, errorView } = useAction();
  return (
    <form
      onSubmit={(event) => {
        event.preventDefault();
        const form = event.currentTarget;
        const data = new FormData(form);
        runAction(async () => {
          await props.onSubmit((name) => data.getAll(name).map((value) => (value as string).trim()));
          form.reset();
        });
      }}
    >
      {props.children}
      {errorView}
      <button class="primary" aria-disabled={isRunning}>
        {isRunning ? "Working…" : props.submitLabel}
      </button>
    </form>
  );
}

export function Field({
  label,
  name,
  value = "",
  isOptional = false,
}: {
  label: string;
  name: string;
  value?: string | undefined;
  isOptional?: boolean;
}) {
  return (
    <label>
      {label}
      <input name={name} defaultValue={value} required={!isOptional} autocomplete="off" spellcheck={false} />
    </label>
  );
}

export function Dialog({
  title,
  onClose,
  children,
}: {
  title: string;
  onClose: () => void;
  children: ComponentChildren;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  const titleId = useId();
  useLayoutEffect(() => {
    const [element, opener] = [dialog.current, document.activeElement];
    element?.showModal();
    return () => {
      element?.close();
      if (opener instanceof HTMLElement) opener.focus();
    };
  }, []);
  return (
    <dialog ref={dialog} aria-labelledby={titleId} onCancel={onClose}>
      <h2 id={titleId}>{title}</h2>
      {children}
      <button class="close" aria-label="Close" onClick={onClose}>
        ✕
      </button>
    </dialog>
  );
}

/** A text that the user carries elsewhere. */
export function CopyableText({ label, text }: { label: string; text: string }) {
  const [status, setStatus] = useState("Copy");
  const copyText = () =>
    void navigator.clipboard.writeText(text).then(
      () => setStatus("Copied"),
      () => setStatus("Copy it by hand"),
    );
  return (
    <div class="copyable">
      <output aria-label={label}>{text}</output>
      <button type="button" aria-label={`${status}: ${label}`} onClick={copyText} onBlur={() => setStatus("Copy")}>
        {status}
      </button>
    </div>
  );
}

/** A button that asks `question` before it runs `action`, if there is one. */
export function ActionButton(props: {
  action: () => Promise<unknown>;
  question?: string;
  label?: string;
  children: ComponentChildren;
}) {
  const { runAction, isRunning, errorView } = useAction();
  const handleClick = () => {
    if (!props.question || confirm(props.question)) runAction(props.action);
  };
  return (
    <>
      <button type="button" aria-label={props.label} aria-disabled={isRunning} onClick={handleClick}>
        {props.children}
      </button>
      {errorView}
    </>
  );
}
