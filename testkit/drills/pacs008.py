"""Writes a pacs.008, and reads the pacs.002 that answers it."""
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from xml.etree import ElementTree


def by_bic(bic: str, member: str = "") -> str:
    return f"<BICFI>{bic}</BICFI>" + (by_member(member) if member else "")


def by_member(member: str) -> str:
    return f"<ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId>"


def bank_of(account: str) -> str:
    return account.rsplit("-", 1)[0]


def decimal(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def cents_of(amount: str) -> int:
    return int(Decimal(amount) * 100)


def element(name: str, text: str) -> str:
    return f"<{name}>{text}</{name}>" if text else ""


@dataclass(frozen=True)
class Transaction:
    payer: str
    payee: str
    cents: int
    uetr: str = ""
    tx_id: str = ""
    end_to_end: str = "NOTPROVIDED"
    agent: str = ""  # The debtor's, from by_bic or by_member. By default it is the name of the payer's bank.
    currency: str = "EUR"

    def xml(self, date: str) -> str:
        def party(role: str, account: str, agent: str) -> tuple[str, str]:
            return (f"<{role}><Nm>{account}</Nm></{role}><{role}Acct><Id><Othr><Id>{account}</Id></Othr></Id></{role}Acct>",
                    f"<{role}Agt><FinInstnId>{agent or by_member(bank_of(account))}</FinInstnId></{role}Agt>")

        debtor, debtor_agent = party("Dbtr", self.payer, self.agent)
        creditor, creditor_agent = party("Cdtr", self.payee, "")
        ids = element("EndToEndId", self.end_to_end) + element("TxId", self.tx_id) + element("UETR", self.uetr)
        return (f'<CdtTrfTxInf><PmtId>{ids}</PmtId><IntrBkSttlmAmt Ccy="{self.currency}">{decimal(self.cents)}</IntrBkSttlmAmt>'
                f"<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>"
                f"{debtor}{debtor_agent}{creditor_agent}{creditor}</CdtTrfTxInf>\n")


def message(message_id: str, transactions: Sequence[Transaction], made: datetime | None = None) -> bytes:
    """It settles on the day on which it is made, which is today unless given."""
    made = made or datetime.now(UTC)
    return ('<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>\n'
            f"<GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{made.isoformat(timespec='milliseconds')}</CreDtTm>"
            f"<NbOfTxs>{len(transactions)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n"
            + "".join(transaction.xml(made.date().isoformat()) for transaction in transactions)
            + "</FIToFICstmrCdtTrf></Document>\n").encode()


@dataclass(frozen=True)
class Status:
    code: str  # ACSC, RJCT or PDNG
    id: str  # The ledger's, without its dashes.
    place: str  # height/index, if it is certified
    reason: str
    similar_at: str = ""  # height/index of the payment that it may be a copy of
    cause: str = ""  # The code of a rejection.


def statuses(report: bytes) -> list[Status]:
    def text(status: ElementTree.Element, name: str) -> str:
        return status.findtext(".//{*}" + name) or ""

    def similar_at(status: ElementTree.Element) -> str:
        return "".join(re.findall(r"has paid this amount at (\d+/\d+)", " ".join(status.itertext())))

    return [Status(text(status, "TxSts"), text(status, "StsId"), text(status, "ClrSysRef"), text(status, "AddtlInf"), similar_at(status),
                   text(status, "Cd"))
            for status in ElementTree.fromstring(report).iterfind(".//{*}TxInfAndSts")]
