// The CQL that Tutti serves, plus enough of the rest to refuse it by name instead of with a syntax error.
// Every recursive rule passes through a bracket, so that bounding bracket depth bounds the parser's stack.
grammar Cql;

options { caseInsensitive = true; }

request: anyStatement ';'* EOF;

typeRequest: type EOF;

anyStatement
    : select | modification | batch | use | truncate | describe
    | createKeyspace | alterKeyspace | dropKeyspace | createTable | alterTable | dropTable
    | createType | alterType | dropType
    | createRole | alterRole | dropRole | grant | listRoles | listPermissions
    | unsupported
    ;

// Reads

select
    : SELECT JSON?? DISTINCT?? (star='*' | selector (',' selector)*) FROM tableName where?
      (GROUP BY expression (',' expression)*)?
      (ORDER BY ordering (',' ordering)*)?
      (PER PARTITION LIMIT perPartitionLimit=integerOrMarker)?
      (LIMIT limit=integerOrMarker)?
      (ALLOW FILTERING)?
    ;

selector: expression (AS identifier)?;

ordering: identifier (ASC | DESC | ANN OF expression)?;

where: WHERE relation (AND relation)*;

relation
    : relationTarget
      ( comparison=('=' | '<' | '<=' | '>' | '>=') expression
      | IN inValues
      | feature=('!=' | LIKE | IS) NOT? expression
      )                                   # supportedRelation
    | identifier CONTAINS KEY? expression # containsRelation
    | '(' relation ')'                    # nestedRelation
    ;

relationTarget
    : identifier ('[' element=expression ']')?
    | TOKEN? parenthesis='(' identifier (',' identifier)* ')'
    ;

inValues: marker | '(' (expression (',' expression)*)? ')';

// Writes

modification: insert | update | delete;

insert
    : INSERT INTO tableName
      ('(' identifier (',' identifier)* ')' VALUES '(' expression (',' expression)* ')'
      | JSON (json=STRING | marker) (defaultKeyword=IDENTIFIER (NULL | unsetKeyword=IDENTIFIER))?)
      condition? using?
    ;

update: UPDATE tableName using? SET assignment (',' assignment)* where condition?;

assignment: cellTarget operator=('=' | '+=' | '-=') expression counterDelta=INTEGER?;

delete: DELETE (cellTarget (',' cellTarget)*)? FROM tableName using? where condition?;

cellTarget: column=identifier ('[' element=expression ']' | '.' field=identifier)?;

condition: IF (NOT? EXISTS | columnCondition (AND columnCondition)*);

columnCondition
    : cellTarget (operator=('=' | '!=' | '<' | '<=' | '>' | '>=') expression | IN inValues | CONTAINS KEY? expression)
    ;

using: USING usingOption (AND usingOption)*;

usingOption: (TIMESTAMP | TTL) integerOrMarker;

batch: BEGIN (UNLOGGED | COUNTER)? BATCH using? (modification ';'?)* APPLY BATCH;

// Expressions

expression: operand (operators+=('+' | '-' | '*' | '/' | '%') operand)*;

operand: ('(' hints+=type ')')* atom;

atom
    : literal                                                           # literalAtom
    | NULL                                                              # nullAtom
    | marker                                                            # markerAtom
    | '{' (entry (',' entry)*)? '}'                                     # bracedAtom
    | '[' (expression (',' expression)*)? ']'                           # listAtom
    | '(' expression (',' expression)* ')'                              # tupleAtom
    | functionName '(' (star='*' | expression (',' expression)* (AS type)?)? ')' # functionAtom
    | name=identifier accessors+=accessor*                              # columnAtom
    ;

accessor
    : '.' field=identifier
    | '[' (first=expression (range='..' last=expression?)? | range='..' last=expression) ']'
    ;

entry: key=expression (':' value=expression)?;

functionName: (keyspace=identifier '.')? (name=identifier | TOKEN);

literal: STRING | INTEGER | FLOAT | BOOLEAN | UUID | HEX | DURATION | '-'? (NAN | INFINITY);

marker: '?' | ':' identifier;

integerOrMarker: INTEGER | marker;

// Schema

use: USE identifier;

truncate: TRUNCATE TABLE? tableName;

createKeyspace: CREATE (KEYSPACE | SCHEMA) ifNotExists? identifier WITH property (AND property)*;

alterKeyspace: ALTER (KEYSPACE | SCHEMA) ifExists? identifier WITH property (AND property)*;

dropKeyspace: DROP (KEYSPACE | SCHEMA) ifExists? identifier;

createTable
    : CREATE TABLE ifNotExists? tableName '(' tableElement (',' tableElement?)* ')'
      (WITH tableOption (AND tableOption)*)?
    ;

tableElement: columnDefinition (PRIMARY KEY)? | primaryKey;

columnDefinition: identifier type STATIC? (MASKED WITH expression)?;

primaryKey
    : PRIMARY KEY '(' (partitionKey+=identifier | '(' partitionKey+=identifier (',' partitionKey+=identifier)* ')')
      (',' clustering+=identifier)* ')'
    ;

tableOption: property | CLUSTERING ORDER BY '(' ordering (',' ordering)* ')' | COMPACT STORAGE;

alterTable: ALTER TABLE ifExists? tableName alteration;

alteration
    : ADD ifNotExists? (columnDefinition | '(' columnDefinition (',' columnDefinition)* ')') # addColumns
    | DROP ifExists? (identifier | '(' identifier (',' identifier)* ')') using?              # dropColumns
    | WITH property (AND property)*                                                          # alterOptions
    | feature=(ALTER | RENAME) remainder                                                     # unsupportedAlteration
    ;

dropTable: DROP TABLE ifExists? tableName;

createType: CREATE TYPE ifNotExists? tableName '(' fieldDefinition (',' fieldDefinition?)* ')';

fieldDefinition: identifier type;

alterType: ALTER TYPE ifExists? tableName typeAlteration;

typeAlteration
    : ADD ifNotExists? fieldDefinition           # addField
    | RENAME ifExists? renaming (AND renaming)*  # renameFields
    | ALTER identifier TYPE type                 # alterField
    ;

renaming: oldName=identifier TO newName=identifier;

dropType: DROP TYPE ifExists? tableName;

property: name=identifier '=' (literal | word=identifier | map='{' (propertyEntry (',' propertyEntry)*)? '}');

propertyEntry: key=literal ':' value=literal;

type: (keyspace=identifier '.')? (name=identifier | SET) ('<' type (',' (type | INTEGER))* '>')? | STRING;

describe
    : (DESCRIBE | DESC)
      ( FULL? subject=SCHEMA
      | subject=(CLUSTER | KEYSPACES | TABLES | TYPES | FUNCTIONS | AGGREGATES)
      | ONLY? subject=KEYSPACE identifier?
      | subject=(TABLE | TYPE | FUNCTION | AGGREGATE | INDEX) tableName
      | subject=MATERIALIZED VIEW tableName
      | tableName
      ) (WITH INTERNALS)?
    ;

ifExists: IF EXISTS;

ifNotExists: IF NOT EXISTS;

tableName: (keyspace=identifier '.')? name=identifier;

// Roles

createRole: CREATE ROLE ifNotExists? roleName (WITH property (AND property)*)?;

alterRole: ALTER ROLE ifExists? roleName WITH property (AND property)*;

dropRole: DROP ROLE ifExists? roleName;

grant: GRANT permissions ON resource TO roleName | REVOKE permissions ON resource FROM roleName;

listRoles: LIST ROLES (OF roleName)? NORECURSIVE?;

listPermissions: LIST permissions (ON resource)? (OF roleName)? NORECURSIVE?;

permissions: (ALL | permission (',' permission)*) (PERMISSION | PERMISSIONS)?;

permission: SELECT | MODIFY | CREATE | ALTER | DROP | AUTHORIZE | DESCRIBE | EXECUTE;

resource: ALL KEYSPACES | KEYSPACE identifier | other=TABLE? tableName | other=ALL identifier | other=ROLE roleName;

roleName: identifier | STRING;

// Statements that are refused by name

unsupported
    : verb=(CREATE | ALTER | DROP) (OR REPLACE)? CUSTOM?
      object=(INDEX | FUNCTION | AGGREGATE | MATERIALIZED | TRIGGER | USER) remainder
    | verb=LIST object=USERS
    | verb=(GRANT | REVOKE) roleName (TO | FROM) roleName
    ;

remainder: (~';')+?;

identifier
    : IDENTIFIER | QUOTED_IDENTIFIER
    | AGGREGATE | AGGREGATES | ALL | ANN | AS | CLUSTER | CLUSTERING | COMPACT | CONTAINS | COUNTER | CUSTOM | DISTINCT
    | EXISTS | FILTERING | FUNCTION | FUNCTIONS | GROUP | INTERNALS | JSON | KEY | KEYSPACES | LIKE | LIST | MASKED
    | ONLY | PARTITION | PER | PERMISSION | PERMISSIONS | REPLACE | ROLE | ROLES | STATIC | STORAGE | TABLES
    | TIMESTAMP | TRIGGER | TTL | TYPE | TYPES | USER | USERS | VALUES
    ;

// Reserved keywords

ADD: 'add'; ALLOW: 'allow'; ALTER: 'alter'; AND: 'and'; APPLY: 'apply'; ASC: 'asc'; AUTHORIZE: 'authorize';
BATCH: 'batch'; BEGIN: 'begin'; BY: 'by'; CREATE: 'create'; DELETE: 'delete'; DESC: 'desc'; DESCRIBE: 'describe';
DROP: 'drop'; ENTRIES: 'entries'; EXECUTE: 'execute'; FROM: 'from'; FULL: 'full'; GRANT: 'grant'; IF: 'if';
IN: 'in'; INDEX: 'index'; INFINITY: 'infinity'; INSERT: 'insert'; INTO: 'into'; IS: 'is'; KEYSPACE: 'keyspace';
LIMIT: 'limit'; MATERIALIZED: 'materialized'; MODIFY: 'modify'; NAN: 'nan'; NORECURSIVE: 'norecursive'; NOT: 'not';
NULL: 'null'; OF: 'of'; ON: 'on'; OR: 'or'; ORDER: 'order'; PRIMARY: 'primary'; RENAME: 'rename'; REVOKE: 'revoke';
SCHEMA: 'schema'; SELECT: 'select'; SET: 'set'; TABLE: 'table' | 'columnfamily'; TO: 'to'; TOKEN: 'token';
TRUNCATE: 'truncate'; UNLOGGED: 'unlogged'; UPDATE: 'update'; USE: 'use'; USING: 'using'; VIEW: 'view';
WHERE: 'where'; WITH: 'with';

// Keywords that are also identifiers

AGGREGATE: 'aggregate'; AGGREGATES: 'aggregates'; ALL: 'all'; ANN: 'ann'; AS: 'as'; CLUSTER: 'cluster';
CLUSTERING: 'clustering'; COMPACT: 'compact'; CONTAINS: 'contains'; COUNTER: 'counter'; CUSTOM: 'custom';
DISTINCT: 'distinct'; EXISTS: 'exists'; FILTERING: 'filtering'; FUNCTION: 'function'; FUNCTIONS: 'functions';
GROUP: 'group'; INTERNALS: 'internals'; JSON: 'json'; KEY: 'key'; KEYSPACES: 'keyspaces'; LIKE: 'like';
LIST: 'list'; MASKED: 'masked'; ONLY: 'only'; PARTITION: 'partition'; PER: 'per'; PERMISSION: 'permission';
PERMISSIONS: 'permissions'; REPLACE: 'replace'; ROLE: 'role'; ROLES: 'roles'; STATIC: 'static'; STORAGE: 'storage';
TABLES: 'tables' | 'columnfamilies'; TIMESTAMP: 'timestamp'; TRIGGER: 'trigger'; TTL: 'ttl'; TYPE: 'type';
TYPES: 'types'; USER: 'user'; USERS: 'users'; VALUES: 'values';

// Literals, names and separators

BOOLEAN: 'true' | 'false';
STRING: '\'' (~'\'' | '\'\'')* '\'' | '$$' .*? '$$';
INTEGER: '-'? DIGIT+;
// In 1..2 the first dot does not belong to the number. A predicate in FLOAT would keep numbers out of the lexer's DFA.
INTEGER_BEFORE_RANGE
    : INTEGER '..' { _input.seek(_input.index() - 2); setCharPositionInLine(getCharPositionInLine() - 2); } -> type(INTEGER)
    ;
FLOAT: INTEGER ('.' DIGIT*)? ('e' [+-]? DIGIT+)?;
HEX: '0x' HEX_DIGIT*;
UUID: HEX4 HEX4 '-' HEX4 '-' HEX4 '-' HEX4 '-' HEX4 HEX4 HEX4;
DURATION
    : '-'? (DIGIT+ ('y' | 'mo' | 'w' | 'd' | 'h' | 'm' | 's' | 'ms' | 'us' | '\u00B5s' | 'ns'))+
    | '-'? 'p' ((DIGIT+ [ymwd])+ ISO_TIME? | ISO_TIME)
    | '-'? 'p' DIGIT+ '-' DIGIT+ '-' DIGIT+ 't' DIGIT+ ':' DIGIT+ ':' DIGIT+
    ;
IDENTIFIER: [a-z] [a-z0-9_]*;
QUOTED_IDENTIFIER: '"' (~'"' | '""')+ '"';
OPEN_PARENTHESIS: '(';
CLOSE_PARENTHESIS: ')';
OPEN_BRACKET: '[';
CLOSE_BRACKET: ']';
OPEN_BRACE: '{';
CLOSE_BRACE: '}';
LESS_THAN: '<';
GREATER_THAN: '>';
WHITESPACE: [ \t\r\n]+ -> skip;
LINE_COMMENT: ('--' | '//') ~[\r\n]* -> skip;
BLOCK_COMMENT: '/*' .*? '*/' -> skip;
// No rule accepts this token. Without it the lexer would scan to the end of the text again from every '/*'.
UNTERMINATED_COMMENT: '/*' (~'*' | '*'+ ~[*/])* '*'* EOF;

fragment DIGIT: [0-9];
fragment HEX_DIGIT: [0-9a-f];
fragment HEX4: HEX_DIGIT HEX_DIGIT HEX_DIGIT HEX_DIGIT;
fragment ISO_TIME: 't' (DIGIT+ [hms])+;
