// Reads an uploaded list: a name to a line, as plain text or a spreadsheet's one column.

const HEADER = "subject";

/** Names are compared byte for byte, so nothing is trimmed: the preview shows any stray space. */
export async function readList(file) {
  const lines = decode(await file.arrayBuffer()).split(/\r?\n/);
  const names = lines.map(unquote).filter((name) => name !== "");
  return [...new Set(names[0] === HEADER ? names.slice(1) : names)];
}

function decode(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch (cause) {
    throw new Error("The list is not UTF-8 text. Save it as such, and choose it again.", { cause });
  }
}

function unquote(line) {
  return /^".*"$/.test(line) ? line.slice(1, -1).replaceAll('""', '"') : line;
}
