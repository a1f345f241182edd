// The newest part of a job's log. The controller holds only what has reached it live, so gaps are marked.
"use strict";

const LOG_LINES = 300;
const HELD_LOG_LINES = 5000; // while a reader has scrolled back or selected text
const LONGEST_LINE = 20000; // characters, after which a line that never ends goes on in the next

class LogCard {
  constructor() {
    this.log = h("pre", { class: "log" });
    this.node = card("Log", `at most the last ${LOG_LINES} lines; ebbtide logs prints them all`, this.log);
    this.clear();
  }

  clear() {
    this.after = 0;
    this.streams = new Map(); // by rank and stream: the attempt, the offset reached, and any unfinished line
    this.node.hidden = true;
    this.log.replaceChildren();
  }

  // Lines are only added, and the log follows them only if nobody is reading, so a selection and its place stay.
  show(logs) {
    const { log } = this;
    this.after = logs.next;
    if (!logs.lines.length) return;
    const selected = !getSelection().isCollapsed && getSelection().containsNode(log, true);
    const follows = !selected && log.scrollTop + log.clientHeight >= log.scrollHeight - 4;
    this.node.hidden = false;
    for (const entry of logs.lines.filter((entry) => entry.text)) {
      if (entry.rank !== undefined) this.addOutput(entry);
      else for (const text of entry.text.trimEnd().split("\n")) this.addLine(entry.at, entry.seat === null ? `ebbtide: ${text}` : text, entry.seat === null);
    }
    for (let extra = log.childElementCount - (follows ? LOG_LINES : HELD_LOG_LINES); extra > 0; extra--) log.firstChild.remove();
    if (follows) log.scrollTop = log.scrollHeight;
  }

  addOutput({ at, rank, text, raw, stream = 0, offset = 0, attempt = 0 }) {
    const key = `${rank} ${stream}`;
    const bytes = raw ? Uint8Array.from(atob(raw), (letter) => letter.charCodeAt(0)) : new TextEncoder().encode(text);
    let known = this.streams.get(key) ?? { end: 0 };
    if (offset > known.end) this.addLine(at, `ebbtide: ${count(offset - known.end, "byte")} of rank ${rank}'s output are left out here; see ebbtide logs`);
    if (offset > known.end || attempt !== known.attempt) this.streams.set(key, (known = { attempt, end: offset, decoder: new TextDecoder() }));
    const fresh = known.decoder.decode(bytes.subarray(known.end - offset), { stream: true });
    known.end = Math.max(known.end, offset + bytes.length);
    for (const part of fresh.match(/[^\n]*\n|[^\n]+/g) ?? []) {
      if (!known.line?.parentNode || known.line.firstChild.length > LONGEST_LINE) known.line = this.addLine(at, "");
      known.line.firstChild.appendData(part.replace("\n", ""));
      if (part.endsWith("\n")) known.line = null;
    }
  }

  // Output can arrive after a later remark of the controller's, such as that the job has ended.
  addLine(at, text, isRemark = false) {
    const line = Object.assign(h("div", {}, `${clock(at)}  ${text}`), { remarkAt: isRemark ? at : 0 });
    let next = null;
    for (let last = this.log.lastChild; !isRemark && last?.remarkAt > at; last = last.previousSibling) next = last;
    return this.log.insertBefore(line, next);
  }
}
