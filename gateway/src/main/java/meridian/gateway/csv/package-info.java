/// Every table that a user brings goes through [meridian.gateway.csv.CsvInput], which takes it as people and
/// spreadsheets save it, and names the row and the cause where it would have to guess.
package meridian.gateway.csv;
