"""Plays each bank's own system on the receiving side: it polls the inbox of every gateway, and accepts every offer."""
import json
import threading
import time

from mixed_load import Door

ACCEPTANCE = "<FIToFIPmtStsRpt><TxInfAndSts><TxSts>ACCP</TxSts><AcctSvcrRef>{}</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>"


class Payees:
    def __init__(self, doors: list[Door]) -> None:
        self.credited: set[str] = set()  # The ids of the offers, without their dashes.
        for door in doors:
            threading.Thread(target=self.listen, args=(door,), daemon=True).start()

    def listen(self, door: Door) -> None:
        ack = 0
        while True:
            code, body = door.ask("GET", f"/v1/inbox?ack={ack}&timeout_ms=1000")
            if code != 200:
                time.sleep(0.1)
                continue
            page = json.loads(body)
            for message in page["messages"]:
                if message["type"] == "pacs.008":
                    door.ask("POST", "/v1/messages?timeout_ms=1000", ACCEPTANCE.format(message["ref"]).encode())
                elif message["status"] == "ACSC" and not message.get("unasked"):
                    self.credited.add(message["id"].replace("-", ""))
            ack = page["ack"]
