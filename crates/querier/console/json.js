// JSON whose whole numbers keep every digit, since hosts' facts have numbers of 64 bits.

Object.assign(BigInt.prototype, {
  toJSON() {
    return JSON.rawJSON(String(this));
  },
});

/**
 * A whole number that is too large for a Number becomes a BigInt.
 * @param {string} text
 */
export function parse(text) {
  return /[:,[]\s*-?\d{16}/.test(text) ? JSON.parse(text, exact) : JSON.parse(text);
}

/** @type {(key: string, value: unknown, context?: {source?: string}) => unknown} */
function exact(_, value, { source = "" } = {}) {
  return /^-?\d+$/.test(source) && !Number.isSafeInteger(value) ? BigInt(source) : value;
}
