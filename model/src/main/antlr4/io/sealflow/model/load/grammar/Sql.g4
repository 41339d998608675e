// SQL scalar expressions. Only `expression` is recursive, so that one counter limits the nesting.
grammar Sql;

options { caseInsensitive = true; }

root : expression EOF ;

expression : conjunction (OR conjunction)* ;

conjunction : negation (AND negation)* ;

negation : NOT* predicate ;

predicate : concatenation test? ;

test
  : operator=('=' | '<>' | '!=' | '<' | '<=' | '>' | '>=') concatenation  # comparisonTest
  | IS NOT? NULL                                                          # nullTest
  | NOT? BETWEEN concatenation AND concatenation                          # betweenTest
  | NOT? IN '(' expression (',' expression)* ')'                          # inTest
  | NOT? LIKE concatenation                                               # likeTest
  ;

concatenation : sum ('||' sum)* ;

sum : product (operators+=('+' | '-') product)* ;

product : signed (operators+=('*' | '/' | '%') signed)* ;

signed : signs+=('+' | '-')* primary ;

primary
  : value=(INTEGER | FLOAT | STRING | TRUE | FALSE | NULL)                # literal
  | TIMESTAMP STRING                                                      # timestampLiteral
  | '(' expression ')'                                                    # parenthesized
  | CASE subject=expression? branch+ (ELSE otherwise=expression)? END     # conditional
  | CAST '(' expression AS typeName ')'                                   # cast
  | name '(' (star='*' | DISTINCT? arguments+=expression (',' arguments+=expression)*)? ')'
      (FILTER '(' WHERE filter=expression ')')?                           # call
  | name                                                                  # reference
  ;

typeName : name ('(' INTEGER (',' INTEGER)? ')')? ;

branch : WHEN expression THEN expression ;

name : IDENTIFIER | QUOTED_IDENTIFIER | TIMESTAMP | FILTER ;

AND : 'and' ;
AS : 'as' ;
BETWEEN : 'between' ;
CASE : 'case' ;
CAST : 'cast' ;
DISTINCT : 'distinct' ;
ELSE : 'else' ;
END : 'end' ;
FALSE : 'false' ;
FILTER : 'filter' ;
IN : 'in' ;
IS : 'is' ;
LIKE : 'like' ;
NOT : 'not' ;
NULL : 'null' ;
OR : 'or' ;
THEN : 'then' ;
TIMESTAMP : 'timestamp' ;
TRUE : 'true' ;
WHEN : 'when' ;
WHERE : 'where' ;

INTEGER : [0-9]+ ;
FLOAT : ([0-9]+ '.' [0-9]* | '.' [0-9]+) EXPONENT? | [0-9]+ EXPONENT ;
STRING : '\'' (~'\'' | '\'\'')* '\'' ;
IDENTIFIER : [a-z_] [a-z0-9_]* ;
QUOTED_IDENTIFIER : '"' ~'"'+ '"' ;
WHITESPACE : [ \t\r\n]+ -> skip ;
UNEXPECTED : . ;

fragment EXPONENT : 'e' [+-]? [0-9]+ ;
