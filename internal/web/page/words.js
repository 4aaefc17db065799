// How times and events are put in words. Times are µs since 1970, and are shown in UTC.

export function micros(rfc3339) {
  const [, seconds, fraction = ''] = rfc3339.match(/^([^.]+?)(?:\.(\d+))?Z$/);
  return Date.parse(seconds + 'Z') * 1000 + Number(fraction.padEnd(6, '0').slice(0, 6));
}

export function timeOfDay(t, digits = 6) {
  t = Math.round(t);
  const fraction = String(t % 1e6).padStart(6, '0').slice(0, digits);
  return new Date(Math.floor(t / 1000)).toISOString().slice(11, 19) + (fraction && '.' + fraction);
}

export const day = t => new Date(t / 1000).toISOString().slice(0, 10);
export const rfc3339 = t => `${day(t)}T${timeOfDay(t)}Z`;

export function length(us) {
  const [size, unit] = [[36e8, 'h'], [6e7, 'min'], [1e6, 's'], [1e3, 'ms']].find(([size]) => us >= size) ?? [1, 'µs'];
  return `${Number((us / size).toPrecision(3))} ${unit}`;
}

export const count = (n, one, many = one + 's') => `${n.toLocaleString('en')} ${n === 1 ? one : many}`;

// shortMethod drops the package and service of a gRPC method.
export const shortMethod = method => method.startsWith('/') ? method.slice(method.lastIndexOf('/') + 1) : method;

// elided leaves a story's id out of a path, since every path of the story may have it.
export const elided = (path, id) => path.split('/').map((part, i) => i > 1 && part === id ? '…' : part).join('/');

// toEvent adds to one of the server's events what the page works with.
export function toEvent(given) {
  const isAnswer = given.protocol && given.kind === 'deliver' && !given.method?.startsWith('MSG'); // of a store
  const e = isAnswer ? {...given, reply: true} : given, dot = e.id.lastIndexOf('.');
  return {...e, t: micros(e.time), wall: micros(e.wall_time), life: e.id.slice(0, dot), seq: Number(e.id.slice(dot + 1)), lane: laneOf(e), ...headline(e)};
}

// headline is an event in a few words, and how alarming it is.
function headline(e) {
  const method = shortMethod(e.short_method ?? e.method ?? '');
  switch (e.kind) {
    case 'output': return e.text ? logLine(e.text) : {title: 'output'};
    case 'send': case 'deliver': return {title: e.reply ? `reply to ${method}` : method || count(e.bytes ?? 0, 'byte')};
    case 'fault': return {title: `fault: ${e.detail}`, alarm: 'fault'};
    case 'exit': return {title: `exit: ${e.detail}`, alarm: e.detail === 'code 0' ? undefined : 'error'};
    default: return {title: e.detail ? `${e.kind}: ${e.detail}` : e.kind};
  }
}

// logLine knows the message and the level of the usual structured logs, and guesses at others.
// The title is a part of the line that a rerun would print too, since it also serves as the symptom.
function logLine(text) {
  const field = name => text.match(new RegExp(`(?:^|[ {,])"?(?:${name})"?[=:] ?(?:"((?:[^"\\\\]|\\\\.)*)"|([^ ,}\\n]+))`))?.slice(1).find(Boolean);
  const message = field('msg|message'), [access, status] = !message && text.match(/HTTP\/[\d.]+" (\d)\d\d/) || [];
  if (access) return {title: access, alarm: {4: 'warning', 5: 'error'}[status]};
  const level = field('level|severity') ?? text.slice(0, 80).match(/\b(?:TRACE|DEBUG|INFO|WARN(?:ING)?|ERROR|FATAL)\b/)?.[0] ?? text.slice(0, 80);
  const alarm = /\b(error|fatal|panic)\b|^[EF]\d{4} |^<[0-3]>/i.test(level) ? 'error' : /\bwarn(ing)?\b|^W\d{4} |^<4>/i.test(level) ? 'warning' : undefined;
  return {title: phraseOf(message ?? text).slice(0, 60), alarm};
}

// phraseOf returns the first run of three or more plain words in some text, or else its longest run.
// A word with a digit may be a time, a duration or an id, and so may differ in a rerun that has the same trouble.
function phraseOf(text) {
  const varying = /[\p{L}_.\/+-]*\d[\p{L}\d_.\/+-]*|[^\s=|]+=(?:"[^"]*"|[^\s|]*)|[^\p{L}_' -]| {2,}/u;
  const runs = text.split(varying).map(run => run.trim()).filter(run => /\p{L}/u.test(run));
  return runs.find(run => run.split(' ').length >= 3) ?? runs.sort((a, b) => b.length - a.length)[0] ?? text.trim();
}

// laneOf returns the proxy that a message passed through, or the outside server at its other end, if there is one.
// Only an address that the process dialled has a port.
function laneOf(e) {
  const address = e.via ?? e.peer_address ?? '', name = e.peer !== 'outside' && e.peer;
  const lane = (role, label) => ({role, label, address, key: `${role} ${address || label}`});
  if (e.via) return lane('proxy', 'proxy');
  if (!e.outside) return undefined;
  if (e.protocol || /(^[^:]*|\]):\d+$/.test(address)) return lane('server', name || e.protocol);
  return /^(Forwarded|X-Forwarded-\w+|X-Real-IP|Via):/im.test(e.body?.split('\n\n')[0]) ? lane('proxy', name || 'proxy') : undefined;
}

// direction says who is at a message's other end.
export function direction(e) {
  const peer = e.peer === 'outside' ? e.lane?.label ?? e.lane?.address ?? e.peer : e.peer;
  return peer ? `${e.kind === 'send' || e.kind === 'write' ? 'to' : 'from'} ${peer}` : '';
}

// indented lays out a body that is JSON, or that ends in JSON as an HTTP message may. It moves only
// white space: parsing would round long numbers.
export function indented(body) {
  const start = /^[{[]/.test(body) ? 0 : body.search(/(?<=\n\n)[{[]/);
  try {
    JSON.parse(start < 0 ? '' : body.slice(start));
  } catch {
    return body;
  }
  let depth = 0;
  const newline = change => '\n' + '  '.repeat(depth += change);
  return body.slice(0, start) + body.slice(start).replace(/"(?:[^"\\]|\\.)*"|\{\}|\[\]|[{}[\],:]|\s+/g, token => {
    switch (token) {
      case '{': case '[': return token + newline(1);
      case '}': case ']': return newline(-1) + token;
      case ',': return token + newline(0);
      case ':': return ': ';
      default: return token.trim();
    }
  });
}
