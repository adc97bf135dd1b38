"""Open-loop load through each bank's own gateway, sent as docs/api.md tells a bank to, with its own books."""
import http.client
import json
import queue
import random
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from banks import ACCOUNTS

TICK_S = 0.1
GIVE_UP_S = 120
OPEN = ("pending", "refused", "unknown", "unanswered")


class Payers:
    def __init__(self, banks, payees, rate):
        self.per_array = round(rate * TICK_S / len(banks))
        self.banks, self.payees = list(banks), list(payees)
        self.counts, self.refusals, self.moved_cents = Counter(), Counter(), Counter()
        self.longest_wait_s, self.longest_wait = 0, ""
        self.answers, self.stopping = queue.SimpleQueue(), threading.Event()
        self.senders = ThreadPoolExecutor(1024)
        self.began = time.monotonic()
        self.clock = threading.Thread(target=self.offer, daemon=True)
        self.clock.start()
        self.bookkeeper = threading.Thread(target=self.keep_books, daemon=True)
        self.bookkeeper.start()

    def stop(self):
        """Returns the seconds for which load was offered, once all of it is answered."""
        self.stopping.set()
        self.clock.join()
        seconds = time.monotonic() - self.began
        self.senders.shutdown()
        self.answers.put(None)
        self.bookkeeper.join()
        return seconds

    def offer(self):
        due = self.began
        while not self.stopping.wait(max(0, due - time.monotonic())):
            for bank in list(self.banks):
                self.counts["offered"] += self.per_array
                self.senders.submit(self.settle, bank, self.array(bank), due)
            due += TICK_S

    def array(self, bank):
        prefix, payee = str(uuid.uuid4())[:-8], random.choice(self.payees).name
        accounts = random.choices(range(1, ACCOUNTS + 1), k=2 * self.per_array)
        return [{"id": f"{prefix}{i:08x}", "from": f"{bank.name}-{accounts[2 * i]}",
                 "to": f"{payee}-{accounts[2 * i + 1]}", "amount": f"0.{1 + i % 99:02}"} for i in range(self.per_array)]

    def settle(self, bank, transfers, due):
        """Whatever has no certified outcome goes again, with the same ids, to the gateway that now writes."""
        story = f"{bank.name}'s, due at {due - self.began:.0f} s and sent at {time.monotonic() - self.began:.0f} s"
        while transfers and time.monotonic() - due < GIVE_UP_S:
            outcomes = self.post(bank.gateway(), transfers)
            self.answers.put((transfers, outcomes, due, time.monotonic(), story))
            transfers = [t for t, outcome in zip(transfers, outcomes) if outcome["status"] in OPEN]
            if transfers:
                time.sleep(0.5)

    def keep_books(self):
        """On one thread. Senders that took turns at a lock would fall behind the load, and time their own queue."""
        for transfers, outcomes, due, answered, story in iter(self.answers.get, None):
            second = int(answered - self.began)
            self.counts.update(outcome["status"] for outcome in outcomes)
            if answered - due > self.longest_wait_s:
                self.longest_wait_s, self.longest_wait = answered - due, story
            for transfer, outcome in zip(transfers, outcomes, strict=True):
                if outcome["status"] == "applied":
                    cents = int(transfer["amount"][2:])
                    self.moved_cents[transfer["from"]] -= cents
                    self.moved_cents[transfer["to"]] += cents
                elif outcome["status"] in ("refused", "unknown"):
                    self.refusals[f"{outcome['reason']} at {second} s"] += 1

    def post(self, gateway, transfers):
        connection = http.client.HTTPConnection(urlsplit(gateway["url"]).netloc, timeout=30)
        try:
            connection.request("POST", "/v1/transfers", json.dumps(transfers), {"Authorization": "Bearer " + gateway["token"]})
            reply = connection.getresponse()
            body = json.load(reply)
            return body if reply.status == 200 else [{"status": "refused", "reason": body["error"]}] * len(transfers)
        except (OSError, http.client.HTTPException):
            return [{"status": "unanswered"}] * len(transfers)
        finally:
            connection.close()
