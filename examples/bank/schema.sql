-- What bank.py keeps. Add a row to `orders` to pay it.
PRAGMA journal_mode = WAL;
CREATE TABLE orders (uetr TEXT PRIMARY KEY, xml TEXT NOT NULL, due REAL NOT NULL DEFAULT 0);
CREATE TABLE booked (
    outcome TEXT NOT NULL,
    direction TEXT AS (json_extract(outcome, '$.direction')),
    ref TEXT AS (json_extract(outcome, '$.ref')),
    next TEXT AS (json_extract(outcome, '$.next')),
    id TEXT AS (json_extract(outcome, '$.id')),
    height INTEGER AS (json_extract(outcome, '$.height')),
    UNIQUE (direction, ref, next)
);
CREATE INDEX booked_by_id ON booked (id);
CREATE INDEX booked_by_height ON booked (height);
CREATE VIEW unanswered AS
    SELECT * FROM orders WHERE NOT EXISTS (SELECT 1 FROM booked WHERE id = uetr AND direction = 'sent');
CREATE TABLE recalls (ref TEXT PRIMARY KEY, xml TEXT NOT NULL);
CREATE TABLE position (query TEXT NOT NULL);
INSERT INTO position VALUES ('');
