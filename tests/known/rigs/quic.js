// The least of a QUIC client that opens a validator's link on loopback. After that, the caller chooses each packet's frames.
"use strict";
const crypto = require("node:crypto"),
  dgram = require("node:dgram");
const { once } = require("node:events");
const cat = (...parts) => Buffer.concat(parts.map((it) => Buffer.from(it)));
const hex = (text) => Buffer.from(text, "hex");
const int = (size, value) => hex(value.toString(16).padStart(2 * size, "0"));
const sized = (size, ...parts) => cat(int(size, cat(...parts).length), ...parts);
const varint = (n) => (n < 64 ? int(1, n) : n < 16384 ? int(2, n + 0x4000) : int(4, n + 0x80000000));
const hash = (...parts) =>
  crypto
    .createHash("sha256")
    .update(cat(...parts))
    .digest();
const hmac = (key, data) => crypto.createHmac("sha256", key).update(data).digest();
const expand = (secret, label, size = 32, context = []) =>
  hmac(secret, cat(int(2, size), sized(1, `tls13 ${label}`), sized(1, context), [1])).subarray(0, size);
const next = (secret, input) => hmac(expand(secret, "derived", 32, hash()), input);

function keysOf(secret) {
  const [iv, masker] = [
    expand(secret, "quic iv", 12),
    crypto.createCipheriv("aes-128-ecb", expand(secret, "quic hp", 16), null),
  ];
  const nonce = (number) => int(12, number).map((byte, i) => byte ^ iv[i]);
  return {
    key: expand(secret, "quic key", 16),
    nonce,
    mask: (packet, at) => masker.update(packet.subarray(at + 4, at + 20)),
  };
}
function seal(keys, head, number, frames) {
  const header = cat(head, int(4, number));
  const cipher = crypto.createCipheriv("aes-128-gcm", keys.key, keys.nonce(number)).setAAD(header);
  const packet = Buffer.concat([header, cipher.update(frames), cipher.final(), cipher.getAuthTag()]);
  const mask = keys.mask(packet, head.length);
  packet[0] ^= mask[0] & (head[0] & 0x80 ? 0x0f : 0x1f);
  for (let i = 0; i < 4; i++) packet[head.length + i] ^= mask[1 + i];
  return packet;
}
function unseal(keys, packet, at) {
  const mask = keys.mask(packet, at);
  packet[0] ^= mask[0] & 0x0f;
  const size = (packet[0] & 3) + 1;
  for (let i = 0; i < size; i++) packet[at + i] ^= mask[1 + i];
  return crypto
    .createDecipheriv("aes-128-gcm", keys.key, keys.nonce(packet.readUIntBE(at, size)))
    .update(packet.subarray(at + size, -16));
}
class Cursor {
  constructor(bytes, at = 0) {
    Object.assign(this, { bytes, at });
  }
  more = () => this.at < this.bytes.length;
  take(size) {
    this.at += size;
    return this.bytes.subarray(this.at - size, this.at);
  }
  sized = (size) => this.take(this.take(size).readUIntBE(0, size));
  varint = () =>
    this.take(1 << (this.bytes[this.at] >> 6)).reduce((sum, byte, i) => sum * 256 + (i ? byte : byte & 63), 0);
}
const stream = (id, offset, data) => cat([0x0e], varint(id), varint(offset), varint(data.length), data);

/** Calls 127.0.0.1:port with an Ed25519 key. Gives a function that sends one packet. */
async function call(port, secretKey, protocol) {
  const socket = dgram.createSocket("udp4").on("error", () => {});
  socket.connect(port, "127.0.0.1");
  await once(socket, "connect");
  const [ours, share, transcript] = [crypto.randomBytes(8), crypto.generateKeyPairSync("x25519"), []];
  const spki = (key) => key.export({ type: "spki", format: "der" });
  const message = (kind, ...parts) => transcript[transcript.push(cat([kind], sized(3, ...parts))) - 1];
  const extension = (kind, ...parts) => cat(int(2, kind), sized(2, ...parts));
  const parameters = Object.entries({ 4: 1e9, 5: 1e9, 6: 1e9, 14: 8, 32: 64 }).map(([id, it]) =>
    cat([+id], sized(1, varint(it))),
  );
  let [theirs, number] = [crypto.randomBytes(8), 0];
  const long = (kind, keys, frames) =>
    seal(
      keys,
      cat(
        [0xc3 | (kind << 4)],
        int(4, 1),
        sized(1, theirs),
        sized(1, ours),
        kind ? [] : [0],
        varint(frames.length + 20),
      ),
      number++,
      frames,
    );
  const cryptoFrame = (data) => cat([6, 0], varint(data.length), data);
  const initial = hmac(hex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a"), theirs);
  const hello = message(
    1,
    [3, 3],
    crypto.randomBytes(32),
    [0],
    sized(2, [0x13, 1]),
    [1, 0],
    sized(
      2,
      extension(43, [2, 3, 4]),
      extension(10, [0, 2, 0, 29]),
      extension(13, [0, 2, 8, 7]),
      extension(19, [1, 2]),
      extension(20, [1, 2]),
      extension(51, sized(2, [0, 29], sized(2, spki(share.publicKey).subarray(-32)))),
      extension(16, sized(2, sized(1, protocol))),
      extension(57, [15], sized(1, ours), ...parameters),
    ),
  );
  socket.send(
    long(0, keysOf(expand(initial, "client in")), cat(cryptoFrame(hello), Buffer.alloc(1200 - hello.length))),
  );

  const [reading, datagrams] = [{ 0: keysOf(expand(initial, "server in")) }, []];
  let [unread, secret, client] = [cat()];
  socket.on("message", (it) => datagrams.push(it));
  while (transcript.at(-1)[0] !== 20) {
    if (!datagrams.length) await once(socket, "message", { signal: AbortSignal.timeout(10000) });
    const packet = new Cursor(datagrams.shift(), 5),
      kind = (packet.bytes[0] >> 4) & 3;
    if (!(packet.bytes[0] & 0x80)) continue;
    packet.sized(1);
    theirs = packet.sized(1);
    if (!kind) packet.take(packet.varint());
    const end = packet.varint() + packet.at;
    if (end < packet.bytes.length) datagrams.unshift(packet.bytes.subarray(end));
    for (const frames = new Cursor(unseal(reading[kind], packet.bytes.subarray(0, end), packet.at)); frames.more();) {
      const type = frames.varint();
      if (type === 2 || type === 3) for (let i = type === 2 ? 4 : 7; i; i--) frames.varint();
      else if (type === 6) {
        frames.varint();
        unread = cat(unread, frames.take(frames.varint()));
      } else if (type > 1) throw new Error(`the call was refused: ${frames.bytes.subarray(frames.at)}`);
    }
    while (unread.length >= 4 && unread.length >= 4 + unread.readUIntBE(1, 3)) {
      transcript.push(unread.subarray(0, 4 + unread.readUIntBE(1, 3)));
      unread = unread.subarray(transcript.at(-1).length);
    }
    if (!secret && transcript[1]) {
      const at = transcript[1].indexOf(hex("00330024001d0020")) + 8;
      const key = cat(spki(share.publicKey).subarray(0, -32), transcript[1].subarray(at, at + 32));
      const shared = crypto.diffieHellman({
        privateKey: share.privateKey,
        publicKey: crypto.createPublicKey({ key, type: "spki", format: "der" }),
      });
      secret = next(hmac(Buffer.alloc(32), Buffer.alloc(32)), shared);
      client = expand(secret, "c hs traffic", 32, hash(...transcript));
      reading[2] = keysOf(expand(secret, "s hs traffic", 32, hash(...transcript)));
    }
  }
  socket.removeAllListeners("message");
  const keys = keysOf(expand(next(secret, Buffer.alloc(32)), "c ap traffic", 32, hash(...transcript)));
  const proof = cat(
    message(11, [0], sized(3, sized(3, spki(crypto.createPublicKey(secretKey))), [0, 0])),
    message(
      15,
      [8, 7],
      sized(
        2,
        crypto.sign(null, cat(" ".repeat(64), "TLS 1.3, client CertificateVerify\0", hash(...transcript)), secretKey),
      ),
    ),
    message(20, hmac(expand(client, "finished"), hash(...transcript))),
  );
  socket.send(long(2, keysOf(client), cryptoFrame(proof)));
  const head = cat([0x43], theirs);
  const send = (frames) => {
    const packet = seal(keys, head, number++, frames);
    send.bytes += packet.length;
    socket.send(packet);
  };
  return Object.assign(send, { bytes: 0, socket });
}
module.exports = { call, cat, stream, varint };
