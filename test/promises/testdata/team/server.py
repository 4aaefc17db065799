"""A team's server, an identity provider for it, and the checks of what each of its callers is told."""
import base64, hashlib, http.client, http.cookiejar, http.server, json, secrets, signal, subprocess, time, urllib.error, urllib.parse, urllib.request

from fleet import ADDRESS, complain, instant, send, spawn, stop, tally

RIGHTS = ["read", "bodies", "pull", "inject"]
URL, ISSUER = "http://" + ADDRESS % 20 + ":7406", "http://" + ADDRESS % 21 + ":7407"
FLAWS = {"aud": "another", "iss": ISSUER + "/another", "exp": 1, "nonce": "another", "sub": "", "signature": None}
b64 = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def provide(key):
    """Signs in whoever the caller says, with the groups and the flaw that they ask for."""
    subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
    modulus, codes = subprocess.check_output(["openssl", "rsa", "-in", key, "-noout", "-modulus"], text=True).strip().split("=")[1], {}

    class Provider(http.server.BaseHTTPRequestHandler):
        log_message = lambda *_: None

        def reply(self, body, status=200, **headers):
            self.send_response(status)
            for name, value in {"Content-Type": "application/json", **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_GET(self):
            path, _, query = self.path.partition("?")
            if path == "/authorize":
                q, code = dict(urllib.parse.parse_qsl(query)), secrets.token_hex()
                codes[code] = dict(iss=ISSUER, aud="reprise", exp=int(time.time()) + 600, nonce=q["nonce"]) | json.loads(self.headers["X-Claims"])
                return self.reply({}, 302, Location=f"{q['redirect_uri']}?code={code}&state={q['state']}")
            self.reply(dict(issuer=ISSUER, authorization_endpoint=ISSUER + "/authorize", token_endpoint=ISSUER + "/token", jwks_uri=ISSUER + "/keys",
                            keys=[dict(kty="RSA", alg="RS256", kid="k", n=b64(bytes.fromhex(modulus)), e="AQAB")]))

        def do_POST(self):
            claims = codes[dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))["code"]]
            text = b64(b'{"alg":"RS256","kid":"k"}') + "." + b64(json.dumps(claims).encode())
            signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", key], input=(text + "x" * ("signature" in claims)).encode())
            self.reply(dict(access_token="a", token_type="Bearer", id_token=text + "." + b64(signature)))

    spawn(http.server.ThreadingHTTPServer((ADDRESS % 21, 7407), Provider).serve_forever)


class Server:
    def __init__(self, fleet):
        self.fleet, self.people, self.cookies, self.ended = fleet, {}, {}, []
        self.notes, self.answers, self.asked, self.pinned, self.opened = [], {}, [], set(), set()
        provide(fleet.dir + "/provider.key")
        json.dump(dict(url=URL, oidc=dict(issuer=ISSUER, client_id="reprise"), groups={right: [right] for right in RIGHTS},
                       searchable_ids=[r"seat-\d{6}"], symptoms=["DOUBLE BOOKING"]), open(fleet.dir + "/server.yaml", "w"))
        self.start()
        for bits in range(16):
            rights = tuple(right for i, right in enumerate(RIGHTS) if bits >> i & 1)
            self.people[rights] = self.sign_in(rights)[1]
        for claim, value in FLAWS.items():
            if self.sign_in(RIGHTS, {claim: value})[1]:
                complain("SIGNED IN", f"with a wrong {claim}")

    def start(self):
        self.process = subprocess.Popen([self.fleet.o.reprise, "serve", "--settings", "server.yaml", "--listen", URL[7:], "--data-dir", "team"],
                                        cwd=self.fleet.dir, env=self.fleet.env, stdout=subprocess.DEVNULL, stderr=open(self.fleet.dir + "/server.log", "a"))
        while self.post("/api/whoami", "", {})[0] == 0:
            assert self.process.poll() is None, "the server does not start"
            time.sleep(0.1)

    def restart(self, number=signal.SIGKILL):
        if self.process.poll() is not None:
            complain("CRASH", "the server ended by itself")
        self.process.send_signal(number)
        self.process.wait()
        self.start()

    def strike(self, dice, gap):
        while not stop.wait(dice.uniform(0, 2 * gap)):
            fault = dice.choice(["kill", "kill", "stop", "pause"])
            tally[fault + " server"] += 1
            self.fleet.note(fault=fault, node="server")
            if fault == "pause":
                send(self.process.pid, signal.SIGSTOP)
                time.sleep(dice.uniform(1, 8))
                send(self.process.pid, signal.SIGCONT)
            else:
                self.restart(signal.SIGKILL if fault == "kill" else signal.SIGTERM)

    def sign_in(self, rights, flaw={}):
        """Returns a browser, and a token that its page made."""
        name = "-".join(["p", *rights])
        jar = http.cookiejar.CookieJar()
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(jar))
        browser.addheaders = [("X-Claims", json.dumps(dict(sub=name, email=name + "@example.com", groups=list(rights)) | flaw))]
        try:
            browser.open(URL + "/").read()
            token = json.load(browser.open(URL + "/api/token", b""))["token"]
            self.cookies[token] = "; ".join(f"{cookie.name}={cookie.value}" for cookie in jar)
            return browser, token
        except (OSError, http.client.HTTPException):
            return browser, None

    def post(self, path, token, body):
        """Returns the status, which is 0 if no answer came, and the body. Half of the calls are made as the page makes them."""
        as_page = token in self.cookies and secrets.randbelow(2)
        proof = {"Cookie": self.cookies[token], "Origin": URL} if as_page else {"Authorization": "Bearer " + token}
        try:
            connection = http.client.HTTPConnection(URL[7:], timeout=300)
            connection.request("POST", path, json.dumps(body), proof | {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"})
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            time.sleep(0.3)
            return 0, ""

    def check_mask(self, rights, operation, text):
        if "hush" in text and not {"read", "bodies"} <= set(rights):
            complain("LEAK", (rights, operation, text[max(0, text.index("hush") - 300):][:600]))

    def api(self, rights, operation, question, wait=True):
        """Returns the status and the answer, once that has ended."""
        while True:
            status, text = self.post(f"/api/{operation}?results=true" + "&wait=0s" * (not wait), self.people[rights], question)
            self.fleet.note(api=operation, rights=rights, question=question, status=status, answer=text[:1200])
            self.check_mask(rights, operation, text)
            answer = json.loads(text) if status else {}
            tally["API calls"] += 1
            if status == 401:
                complain("SIGNED OUT", (rights, text))
            if status in (200, 403) and operation != "show":
                self.asked.append(("-".join(["p", *rights]), operation, question, status == 403))
            if status == 200 and answer.get("investigation"):
                self.opened.add(answer["investigation"])
            if status == 200 and answer.get("id", "i-")[:2] != "i-" and answer["state"] == "done":
                if self.answers.setdefault((rights, answer["id"]), answer) != answer:
                    complain("ANSWER CHANGED", answer)
            if status == 0 and operation == "show":
                continue
            if answer.get("state") != "running" or not wait:
                return status, answer
            operation, question = "show", dict(id=answer["id"])

    def mcp(self, rights, tool, arguments):
        """Returns a tool's text, or None if no answer came."""
        status, text = self.post("/mcp", self.people[rights], dict(jsonrpc="2.0", id=1, method="tools/call", params=dict(name=tool, arguments=arguments)))
        self.check_mask(rights, tool, text)
        tally["MCP calls"] += 1
        if len(text.encode()) > 8000:
            complain("TOO LONG", (tool, arguments, len(text)))
        if status != 200 or not text or "result" not in json.loads(text):  # a server that is stopping sends no body
            return None
        text = json.loads(text)["result"]["content"][0]["text"]
        for row in text.splitlines():
            if "hush" in row.partition('data="')[0]:
                complain("UNQUOTED", row)
        return text

    def try_rights(self, dice):
        """Asks, as anyone, what needs each right. None of these questions starts any work that lasts."""
        absent, event = "history-absent", "ledger.000000.1"
        questions = [
            ("show", {}, {"read"}), ("open", dict(around="never"), {"read"}), ("note", dict(investigation="i-absent", text="x"), {"read"}),
            ("history", dict(text="seat-000000", window=absent), {"read"}), ("history", dict(text="seat-00000", window=absent), {"read", "bodies"}),
            ("history", dict(text="seat-000000\nx", window=absent), {"read", "bodies"}), ("trace", dict(window=absent, event=event), {"read"}),
            ("explain", dict(window=absent, symptom="DOUBLE BOOKING"), {"read"}), ("explain", dict(window=absent, symptom="DOUBLE BOOKING|x"), {"read", "bodies"}),
            ("rerun", dict(window=absent, about="x"), {"read", "bodies"}), ("state", dict(window=absent, event=event), {"read", "bodies"}),
            ("pull", dict(last="never"), {"pull"}), ("fault_apply", dict(faults="", investigation="i-absent"), {"inject"}),
        ]
        while not stop.wait(0.15):
            rights, (operation, question, needs) = dice.choice(list(self.people)), dice.choice(questions)
            if dice.random() < 0.5:
                status, said = self.api(rights, operation, question)
                refused = status == 403 if status else None
            else:
                said = self.mcp(rights, operation, question)
                refused = said and said.startswith("Refused (denied)")
            if refused is not None and refused == (needs <= set(rights)):
                complain("WRONG RIGHT", (rights, operation, question, said))
            tally["rights tried"] += refused is not None

    def take_notes(self, dice):
        """Also opens and closes investigations, and signs in and out."""
        reader, current = ("read",), None
        while not stop.wait(0.1):
            if not current or dice.random() < 0.02:
                if current and dice.random() < 0.7:
                    self.api(reader, "close", dict(investigation=current))
                current = self.api(reader, "open", dict(around=instant(time.monotonic())))[1].get("investigation")
                browser, token = self.sign_in(RIGHTS)
                try:
                    if token and browser.open(URL + "/api/sign_out", b"").status == 204:
                        self.ended.append(token)
                except (OSError, http.client.HTTPException):
                    pass
            elif self.api(reader, "note", dict(investigation=current, text=(text := secrets.token_hex())))[0] == 200:
                self.notes.append((current, text))

    def audit(self):
        """After one more kill, all that was confirmed must be there."""
        self.restart()
        shown = {i: json.dumps(self.api(("read",), "show", dict(id=i))[1]) for i in list(self.opened)}
        for investigation, text in self.notes:
            if shown[investigation].count(text) != 1:
                complain("NOTE LOST", (investigation, text))
        for (rights, id), answer in list(self.answers.items()):
            if self.api(rights, "show", dict(id=id))[1] != answer or id not in shown.get(answer.get("investigation"), id):
                complain("ANSWER LOST", id)
            self.api(("read",), "show", dict(id=id))  # which must be masked
        for token in self.ended:
            if self.post("/api/whoami", token, {})[0] != 401:
                complain("STILL SIGNED IN", "after signing out")
        for _ in range(150):
            shown = {i: json.dumps(self.api(("read",), "show", dict(id=i))[1]) for i in shown}
            if not any("NOT PINNED yet" in text or "yet to be removed" in text for text in shown.values()):
                break
            time.sleep(1)
        else:
            complain("NO HEALING", "a pin is still owed")
        pins = json.dumps(self.fleet.run("pin", "list")[1])
        for investigation, text in shown.items():
            if ("Its time was pinned" in text) != (investigation in pins):
                complain("WRONG PIN", text[:600])
        for investigation in [i for i in shown if i in pins][:1]:
            self.fleet.run("pin", "remove", "investigation/" + investigation)
            self.restart()  # or it would look only after a minute
            for _ in range(150):
                if "NO LONGER PINNED" in json.dumps(self.api(("read",), "show", dict(id=investigation))[1]):
                    break
                time.sleep(1)
            else:
                complain("WRONG PIN", f"{investigation} does not say that its pin was removed")
        logged = set()
        for line in open(self.fleet.dir + "/team/audit.jsonl"):
            e = json.loads(line)
            logged.add((e["subject"], e["operation"], json.dumps(e.get("question")), e.get("refused", False)))
        for who, operation, question, refused in self.asked:
            if (who, operation, json.dumps(None if who == "p" else question), refused) not in logged:
                complain("NOT AUDITED", (who, operation, question))
        tally.update({"notes kept": len(self.notes), "answers kept": len(self.answers), "investigations": len(shown), "audited": len(self.asked), "signed out": len(self.ended)})
