import {current, here} from './route.js';

// A Failure is an error with a kind, by which the page says what to do next.
export class Failure extends Error {
  constructor({kind, message, detail}) {
    super(message);
    Object.assign(this, {kind, detail});
  }
}

// takeToken moves the token out of the address, which can then be shared.
export function takeToken() {
  const {token} = current();
  if (token) {
    localStorage.token = token;
    history.replaceState(null, '', here({token: null}));
  }
}

// ask puts a question to the server, and reports progress until the answer comes.
export async function ask(name, question, {signal, progress} = {}) {
  try {
    const response = await fetch('ask/' + name, {
      method: 'POST', body: JSON.stringify(question), signal, headers: {Authorization: 'Bearer ' + localStorage.token},
    });
    if (!response.ok) {
      throw new Failure({kind: response.status === 401 ? 'locked' : 'error', message: await response.text()});
    }
    for await (const line of lines(response.body)) {
      const {progress: p, failure, answer} = JSON.parse(line);
      if (failure) throw new Failure(failure);
      if (!p) return answer;
      progress?.(p);
    }
  } catch (error) {
    if (error instanceof Failure || signal?.aborted) throw error;
  }
  throw new Failure({kind: 'gone', message: ''});
}

async function* lines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = '', chunk; !(chunk = await reader.read()).done;) {
    const whole = chunk.value.split('\n');
    whole[0] = rest + whole[0];
    rest = whole.pop();
    yield* whole;
  }
}
