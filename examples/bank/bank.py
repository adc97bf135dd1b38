"""Pays the table `orders`, accepts each offer, and fills `booked`. Usage: bank.py DATABASE TOKEN_FILE URL..."""
import itertools, json, pathlib, sqlite3, sys, threading, time, urllib.request
from typing import Callable
TOKEN, URLS, ACKS = pathlib.Path(sys.argv[2]).read_text().strip(), sys.argv[3:], dict[str, int]()
YES = "<FIToFIPmtStsRpt><TxInfAndSts><TxSts>ACCP</TxSts><AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>"

def call(url: str, path: str, xml: str = "") -> bytes:
    request = urllib.request.Request(f"{url}/v1/{path}", xml.encode() or None, {"Authorization": f"Bearer {TOKEN}"})
    return bytes(urllib.request.urlopen(request, timeout=5).read())

def send(db: sqlite3.Connection, url: str) -> None:
    for uetr, xml in db.execute("SELECT uetr, xml FROM unanswered WHERE due < ?", [time.time()]).fetchall():
        with db: db.execute("UPDATE orders SET due = ? WHERE uetr = ?", [time.time() + 3, uetr])
        call(url, "messages?timeout_ms=0", xml)
    time.sleep(0.1)

def answer(db: sqlite3.Connection, url: str) -> None:
    page = json.loads(call(url, f"inbox?ack={ACKS.get(url, 0)}"))
    for each in page["messages"]:
        if each["type"] == "pacs.008": call(url, "messages?timeout_ms=0", YES % each["ref"])
        if each["type"].startswith("camt"):
            with db: db.execute("INSERT OR IGNORE INTO recalls VALUES (:ref, :xml)", each)
    ACKS[url] = page["ack"]

def book(db: sqlite3.Connection, url: str) -> None:
    page = json.loads(call(url, "outcomes" + db.execute("SELECT query FROM position").fetchone()[0]))
    with db:
        db.execute("DELETE FROM booked WHERE height >= ?", [page.get("void_from_height")])
        db.executemany("INSERT OR IGNORE INTO booked VALUES (?)", [[json.dumps(each)] for each in page["outcomes"]])
        db.execute("UPDATE position SET query = ?", ["?cursor=" + page["cursor"]])

def repeat(step: Callable[[sqlite3.Connection, str], None], urls: list[str]) -> None:
    for url in itertools.cycle(urls):
        try:
            db = sqlite3.connect(sys.argv[1], timeout=60)
            while True: step(db, url)
        except Exception as trouble:
            print(step.__name__, url, trouble, file=sys.stderr)
            time.sleep(0.2)

for job in [(send, URLS), (book, URLS), *[(answer, [url]) for url in URLS]]:
    threading.Thread(target=repeat, args=job).start()
