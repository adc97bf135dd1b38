/// What the cells of a command's CSV files mean, and CSV output that is safe to open in a spreadsheet.
package meridian.cli.csv;
